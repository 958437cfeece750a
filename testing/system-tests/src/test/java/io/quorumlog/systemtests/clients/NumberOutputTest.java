package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NumberOutputTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2 0 1   | ''",
        "0 1 1 2 | 1 duplicated, first [1]",
        "0 2     | 1 missing, first [1]",
        "0       | 2 missing, first [1, 2]",
        "0 1 2 3 | 1 unexpected, first [3]"
      })
  void reportsEachDifferenceFromThreeNumbers(String numbers, String expectedViolation) {
    var output = new NumberOutput();
    Stream.of(numbers.split(" ", -1)).map(Integer::valueOf).forEach(output::addNumber);

    assertThat(String.join(";", output.findViolations(3))).isEqualTo(expectedViolation);
  }
}
