<?xml version="1.0" encoding="UTF-8"?>
<!-- The plug-ins that StrimziPluginTest installs. They keep their own library versions, as on an operator's machine. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.towline</groupId>
  <artifactId>strimzi-plugins</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>io.strimzi</groupId>
      <artifactId>kafka-oauth-server</artifactId>
      <version>0.18.1</version>
    </dependency>
    <dependency>
      <groupId>io.strimzi</groupId>
      <artifactId>kafka-oauth-client</artifactId>
      <version>0.18.1</version>
    </dependency>
    <dependency>
      <groupId>io.strimzi</groupId>
      <artifactId>kafka-quotas-plugin</artifactId>
      <version>0.4.0</version>
    </dependency>
    <dependency>
      <groupId>io.strimzi</groupId>
      <artifactId>server-metrics-reporter</artifactId>
      <version>0.4.0</version>
    </dependency>
  </dependencies>
</project>
