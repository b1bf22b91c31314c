package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Runs the status page in Chromium. See journal/bugs/other/U-700-status-page.md. */
class StatusPageTest {
  @TempDir Path directory;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    var options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-dev-shm-usage",
                "--remote-debugging-pipe");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  @AfterEach
  void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void everyNodeShowsTheLeadersVerdictAndTheLeaderMarksPartialFigures() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(2, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .format()) {
      startCluster(cluster);
      // Brokers 101 and 102 share a rack.
      cluster.createTopics(new NewTopic("one-rack", Map.of(0, List.of(101, 102))));
      for (Node node : cluster.getNodes()) {
        openPage(node);
        cluster.waitUntil(
            node + " shows the violation",
            () -> readText("readiness").equals("rack violations: 1"));
      }

      cluster.createTopics(
          new NewTopic("orders", 12, (short) 3), new NewTopic("payments", 1, (short) 3));
      cluster.getNode(103).kill();
      openPage(cluster.findLeader());
      cluster.waitUntil(
          "the page shows the total",
          () -> readText("unhealthy-total").equals("the worst 10 of 13"));
      cluster.waitUntil(
          "the page marks its figures", () -> readText("coverage").contains("2 of 3 brokers"));
      assertThat(readText("coverage")).contains("share groups");

      String selection =
          (String)
              browser.executeScript(
                  "getSelection().selectAllChildren(document.querySelector('#unhealthy td'));"
                      + "return getSelection().toString()");
      var button = browser.findElement(By.cssSelector("#broker-table button"));
      browser.executeScript("arguments[0].focus()", button);
      cluster.deleteTopic("payments");
      cluster.waitUntil(
          "the page has changed", () -> readText("unhealthy-total").endsWith("of 12"));

      assertThat(browser.switchTo().activeElement()).isEqualTo(button);
      assertThat(selection).isEqualTo("orders-0");
      assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo(selection);
      button.click();
      assertThat(browser.findElement(By.cssSelector("th[aria-sort]")).getText())
          .isEqualTo("Broker");
    }
  }

  private static void startCluster(Cluster cluster) throws IOException {
    for (Node broker : cluster.getBrokers()) {
      broker.setProperty("broker.rack", broker.getId() == 103 ? "b" : "a");
    }
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();
  }

  private void openPage(Node node) {
    browser.get("http://" + node.getHttpAddress() + "/");
  }

  private String readText(String elementId) {
    return browser.findElement(By.id(elementId)).getText();
  }

  private static File findProgram(String name) {
    Optional<File> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(pathEntry -> new File(pathEntry, name))
            .filter(File::canExecute)
            .findFirst();
    Prerequisites.requireInstalled(program.isPresent(), name + " is not on the PATH");
    return program.orElseThrow();
  }
}
