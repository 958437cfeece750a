package io.quorumlog.bench.report;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Renders the timeline as SVG: throughput, the stock clients' highest latency, and the events. */
final class TimelinePlot {
  private static final int WIDTH = 1200;
  private static final int HEIGHT = 620;
  private static final int LEFT = 80;
  private static final int PLOT_WIDTH = WIDTH - LEFT - 30;
  private static final int PANEL_HEIGHT = 190;
  private static final int RATE_TOP = 130;
  private static final int LATENCY_TOP = 380;
  private static final int MAX_POINT_COUNT = 1000;
  private static final int MAX_LABEL_COUNT = 24;
  private static final String PRODUCE_COLOR = "#0072b2";
  private static final String CONSUME_COLOR = "#e69f00";
  private static final String FAULT_COLOR = "#d55e00";
  private static final String ELECTION_COLOR = "#882255";
  private static final String FENCING_COLOR = "#009e73";

  private final BenchResult result;
  private final StringBuilder svg = new StringBuilder();
  private final List<Timeline.Sample> points = new ArrayList<>();
  private final double pointSeconds;
  private final double totalSeconds;

  TimelinePlot(BenchResult result) {
    this.result = result;
    List<Timeline.Sample> samples = result.timeline();
    int samplesPerPoint = Math.max(1, Math.ceilDiv(samples.size(), MAX_POINT_COUNT));
    for (int end = samplesPerPoint; end <= samples.size(); end += samplesPerPoint) {
      points.add(
          samples.subList(end - samplesPerPoint, end).stream()
              .reduce(Timeline.Sample::mergeWith)
              .orElseThrow());
    }
    pointSeconds = samplesPerPoint * Timeline.INTERVAL_MILLIS / 1e3;
    totalSeconds = Math.max(1, samples.size() * Timeline.INTERVAL_MILLIS / 1e3);
  }

  String renderPlot() {
    svg.append(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>\n<rect width='100%%' height='100%%' fill='white'/>\n"
            .formatted(WIDTH, HEIGHT));
    appendText(LEFT, 24, "font-size='16' font-weight='bold'", result.title());
    appendEvents();
    appendRatePanel();
    appendLatencyPanel();
    long tickSeconds = Math.max(1, (long) getTickStep(totalSeconds / 12));
    for (long seconds = 0; seconds <= (long) totalSeconds; seconds += tickSeconds) {
      appendText(
          getX((double) seconds),
          LATENCY_TOP + PANEL_HEIGHT + 18,
          "text-anchor='middle'",
          seconds + " s");
    }
    return svg.append("</svg>\n").toString();
  }

  private void appendRatePanel() {
    int groupCount = Math.max(1, result.workload().groupsPerTopic());
    ToDoubleFunction<Timeline.Sample> acknowledged = point -> point.acknowledged() / pointSeconds;
    ToDoubleFunction<Timeline.Sample> consumed =
        point -> point.consumed() / pointSeconds / groupCount;
    double maxRate = Math.max(10, getMaximum(acknowledged, consumed));
    double tickStep = getTickStep(maxRate / 5);
    int tickCount = (int) Math.ceil(maxRate / tickStep);
    appendPanel(
        RATE_TOP,
        "Records per second",
        "acknowledged",
        "consumed per group",
        IntStream.rangeClosed(0, tickCount).mapToDouble(index -> index * tickStep).toArray());
    appendCurve(
        RATE_TOP, CONSUME_COLOR, point -> consumed.applyAsDouble(point) / (tickCount * tickStep));
    appendCurve(
        RATE_TOP,
        PRODUCE_COLOR,
        point -> acknowledged.applyAsDouble(point) / (tickCount * tickStep));
  }

  private void appendLatencyPanel() {
    int decadeCount =
        (int)
            Math.ceil(
                Math.log10(
                    Math.max(
                        100,
                        getMaximum(
                            Timeline.Sample::produceMaxMs, Timeline.Sample::endToEndMaxMs))));
    appendPanel(
        LATENCY_TOP,
        "Highest latency of stock clients, ms",
        "produce",
        "end to end",
        IntStream.rangeClosed(0, decadeCount)
            .mapToDouble(decade -> Math.pow(10, decade))
            .toArray());
    appendCurve(
        LATENCY_TOP,
        CONSUME_COLOR,
        point -> Math.log10(Math.max(1, point.endToEndMaxMs())) / decadeCount);
    appendCurve(
        LATENCY_TOP,
        PRODUCE_COLOR,
        point -> Math.log10(Math.max(1, point.produceMaxMs())) / decadeCount);
  }

  private void appendPanel(
      int top, String title, String produceLabel, String consumeLabel, double[] ticks) {
    appendText(LEFT, top - 10, "font-weight='bold'", title);
    appendText(WIDTH - 290, top - 10, "fill='" + PRODUCE_COLOR + "'", "— " + produceLabel);
    appendText(WIDTH - 170, top - 10, "fill='" + CONSUME_COLOR + "'", "— " + consumeLabel);
    for (int index = 0; index < ticks.length; index++) {
      int y = top + PANEL_HEIGHT - PANEL_HEIGHT * index / (ticks.length - 1);
      svg.append("<path d='M%d %dh%d' stroke='#ddd'/>\n".formatted(LEFT, y, PLOT_WIDTH));
      appendText(
          LEFT - 8, y + 4, "text-anchor='end'", String.format(Locale.ROOT, "%,.0f", ticks[index]));
    }
  }

  private void appendCurve(
      int top, String color, ToDoubleFunction<Timeline.Sample> heightFraction) {
    svg.append("<polyline fill='none' stroke='%s' stroke-width='1.2' points='".formatted(color));
    for (int index = 0; index < points.size(); index++) {
      svg.append(
          "%d,%d "
              .formatted(
                  getX((index + 1) * pointSeconds),
                  top
                      + Math.round(
                          PANEL_HEIGHT * (1 - heightFraction.applyAsDouble(points.get(index))))));
    }
    svg.append("'/>\n");
  }

  /**
   * Shades each injected fault until its undo, and marks the observed events between the panels.
   */
  private void appendEvents() {
    int markerY = RATE_TOP + PANEL_HEIGHT + 12;
    appendText(WIDTH - 390, 24, "fill='" + FAULT_COLOR + "'", "■ fault");
    appendText(WIDTH - 320, 24, "fill='" + ELECTION_COLOR + "'", "● election");
    appendText(WIDTH - 230, 24, "fill='" + FENCING_COLOR + "'", "● fencing    ○ unfencing");
    int faultX = LEFT;
    Set<String> labelledKinds = new HashSet<>();
    for (Timeline.Event event : result.events()) {
      int x = getX(event.seconds());
      switch (event.kind()) {
        case FAULT -> {
          faultX = x;
          String kind = event.description().replaceFirst(" .*", "");
          if (labelledKinds.add(kind) || result.faults().size() <= MAX_LABEL_COUNT) {
            appendText(
                x,
                RATE_TOP - 30,
                "font-size='11' fill='%s' transform='rotate(-35 %d %d)'"
                    .formatted(FAULT_COLOR, x, RATE_TOP - 30),
                kind);
          }
        }
        case UNDO ->
            svg.append(
                "<rect x='%d' y='%d' width='%d' height='%d' fill='%s' opacity='0.13'/>\n"
                    .formatted(
                        faultX,
                        RATE_TOP - 26,
                        Math.max(1, x - faultX),
                        LATENCY_TOP + PANEL_HEIGHT - RATE_TOP + 26,
                        FAULT_COLOR));
        case ELECTION -> appendMarker(x, markerY, ELECTION_COLOR, ELECTION_COLOR);
        case FENCING -> appendMarker(x, markerY + 12, FENCING_COLOR, FENCING_COLOR);
        case UNFENCING -> appendMarker(x, markerY + 12, FENCING_COLOR, "white");
      }
    }
  }

  private void appendMarker(int x, int y, String strokeColor, String fillColor) {
    svg.append(
        "<circle cx='%d' cy='%d' r='3.5' stroke='%s' fill='%s'/>\n"
            .formatted(x, y, strokeColor, fillColor));
  }

  private void appendText(int x, int y, String attributes, String text) {
    svg.append(
        "<text x='%d' y='%d' %s>%s</text>\n"
            .formatted(x, y, attributes, text.replace("&", "&amp;").replace("<", "&lt;")));
  }

  private int getX(double seconds) {
    return LEFT + (int) Math.round(PLOT_WIDTH * seconds / totalSeconds);
  }

  private double getMaximum(
      ToDoubleFunction<Timeline.Sample> first, ToDoubleFunction<Timeline.Sample> second) {
    return points.stream()
        .mapToDouble(point -> Math.max(first.applyAsDouble(point), second.applyAsDouble(point)))
        .max()
        .orElse(0);
  }

  /** Rounds up to 1, 2 or 5 times a power of ten. */
  private static double getTickStep(double minimum) {
    double power = Math.pow(10, Math.floor(Math.log10(minimum)));
    return IntStream.of(1, 2, 5)
        .mapToDouble(factor -> factor * power)
        .filter(step -> step >= minimum)
        .findFirst()
        .orElse(10 * power);
  }
}
