<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.towline</groupId>
    <artifactId>towline</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>towline-storage</artifactId>
  <description>Log segments, snapshots, checkpoints and recovery</description>
  <dependencies>
    <dependency>
      <groupId>io.towline</groupId>
      <artifactId>towline-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.towline</groupId>
      <artifactId>towline-config</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.roaringbitmap</groupId>
      <artifactId>RoaringBitmap</artifactId>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
