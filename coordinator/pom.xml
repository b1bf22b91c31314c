<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.towline</groupId>
    <artifactId>towline</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>towline-coordinator</artifactId>
  <description>Consumer group coordinator</description>
  <dependencies>
    <dependency>
      <groupId>io.towline</groupId>
      <artifactId>towline-metadata</artifactId>
    </dependency>
    <dependency>
      <groupId>io.towline</groupId>
      <artifactId>towline-codegen</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.google.re2j</groupId>
      <artifactId>re2j</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <annotationProcessorPaths combine.children="append">
            <path>
              <groupId>io.towline</groupId>
              <artifactId>towline-codegen</artifactId>
              <version>${project.version}</version>
            </path>
          </annotationProcessorPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
