<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.towline</groupId>
    <artifactId>towline</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>towline-codegen</artifactId>
  <description>Annotation processor that generates codecs from schema records</description>
  <dependencies>
    <dependency>
      <groupId>com.palantir.javapoet</groupId>
      <artifactId>javapoet</artifactId>
    </dependency>
  </dependencies>
</project>
