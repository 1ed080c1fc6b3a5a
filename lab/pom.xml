<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.dunmore.weft</groupId>
    <artifactId>weft</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>weft-lab</artifactId>

  <properties>
    <skipTests>false</skipTests>
    <!-- The simulations are the longest tests, and most use one thread. -->
    <forkCount>2</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.dunmore.weft</groupId>
      <artifactId>weft-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jgrapht</groupId>
      <artifactId>jgrapht-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>../packaging</directory>
        <includes>
          <include>initial-window.sh</include>
        </includes>
      </resource>
    </resources>
  </build>

  <profiles>
    <profile>
      <!-- Repeats simulations whose result can depend on the room version, in the versions of earlier releases. -->
      <id>earlier-room-versions</id>
      <activation>
        <property>
          <name>!test</name>
        </property>
      </activation>
      <properties>
        <room.version.tests>
          BackdateAfterBanTest, DepartedServerTest, JoinTest, MembershipTest, ReadRightsTest, *Removal*Test,
          WithheldLeaveTest, BundleInviteeTest, DeclineTest, ForkedInviteTest, InviteResolutionTest,
          InviteTest, HonestSealTest, ContestedErasureTest, ErasureEvidenceTest, Quarantine*Test,
          ErasureTest, FormerMemberErasureTest, ProofNoticeTest, DiskLossTest, *RecoveryTest,
          RecoveryPropertyTest, RestoredReopenerTest, UncomparedServerTest,
          !RecoveryTest#threeThousandRoomsReturnBeforeTheServerAnswers
        </room.version.tests>
      </properties>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <id>room-version-12</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <reportNameSuffix>room-version-12</reportNameSuffix>
                  <systemPropertyVariables>
                    <weft.room.version>MATRIX_12</weft.room.version>
                  </systemPropertyVariables>
                  <test>${room.version.tests}</test>
                </configuration>
              </execution>
              <execution>
                <id>room-version-weft-1</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <reportNameSuffix>room-version-weft-1</reportNameSuffix>
                  <systemPropertyVariables>
                    <weft.room.version>WEFT_1</weft.room.version>
                  </systemPropertyVariables>
                  <test>${room.version.tests}</test>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
