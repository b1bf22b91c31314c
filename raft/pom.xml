<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.towline</groupId>
    <artifactId>towline</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>towline-raft</artifactId>
  <description>Consensus state machine and its driver</description>
  <dependencies>
    <dependency>
      <groupId>io.towline</groupId>
      <artifactId>towline-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.towline</groupId>
      <artifactId>towline-network</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
