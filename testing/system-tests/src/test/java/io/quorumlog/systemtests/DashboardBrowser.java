package io.quorumlog.systemtests;

import java.nio.file.Files;
import java.nio.file.Path;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium that shows a dashboard. */
final class DashboardBrowser implements AutoCloseable {
  private static final int WIDTH = 1400;

  final ChromeDriver driver;

  DashboardBrowser() throws Exception {
    var options =
        new ChromeOptions()
            .setBinary(Commands.requireProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-background-networking",
                "--disable-component-update");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium refuses to run its sandbox as root.
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Commands.requireProgram("chromedriver").toFile())
                .build(),
            options);
    driver.manage().window().setSize(new Dimension(WIDTH, 2400));
  }

  void openPage(String url) {
    driver.get(url);
  }

  String readText(String elementId) {
    return driver.findElement(By.id(elementId)).getDomProperty("textContent");
  }

  void waitForText(String elementId, String text) throws Exception {
    try {
      Clients.waitUntil("the text appears", () -> readText(elementId).contains(text));
    } catch (AssertionError e) {
      throw new AssertionError(
          "#%s lacks '%s': %s".formatted(elementId, text, readText(elementId)), e);
    }
  }

  long countElements(String selector) {
    return (Long)
        driver.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  /** Writes {@code target/NAME.png}, for a person to look at. */
  void saveScreenshot(String name) throws Exception {
    Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
