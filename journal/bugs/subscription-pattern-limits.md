# Subscription patterns halted or hung brokers, and ordinary ones were refused

**Found by** model-run stress tests, a code review and tests of clients.

**Symptom.** `((.?){1000}){6}` halted each coordinator with a stack overflow, also after a restart. `(?i)a[\x80-\x{ffff}]` hung the event loop. A pattern for a UUID was refused.

**Cause.** RE2/J recurses once for each instruction that consumes no character, and its case folding never ends for U+1C80 to U+1C88. The size estimate multiplied all
repetition counts, nested or not, and said nothing about recursion.

**Fix.** `PatternCost` follows the pattern's structure, and bounds both the program and its longest path without a character. Code points above U+00FF are replaced before
compilation, since topic names are ASCII. Validation and matching share `TopicPatterns.compileRegex`, so a stored pattern above a limit matches nothing, and its group continues.
Catching `StackOverflowError` was rejected: whether it occurs depends on the JIT compiler, so coordinators would disagree.

**Cost.** A pattern with over 2,000 such instructions is refused, although up to about four times as many used to work. The length limit rose from 1,000 to 4,000 characters.

**Test.** `SubscriptionPatternTest`, and `TopicPatternsTest`, which compares the estimate with RE2/J on random patterns.
