<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.towline</groupId>
    <artifactId>towline</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>towline-config</artifactId>
  <description>Setting definitions and properties files</description>
</project>
