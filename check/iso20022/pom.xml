<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>kestrel</groupId>
  <artifactId>iso20022-check</artifactId>
  <version>0</version>
  <dependencies>
    <dependency>
      <groupId>com.prowidesoftware</groupId>
      <artifactId>pw-iso20022</artifactId>
      <version>SRU2024-10.2.6</version>
    </dependency>
  </dependencies>
</project>
