# A large Fetch response listed a topic twice

**Found by** a model-run test of clients.

**Symptom.** Above 3,000 partitions on one broker, Sarama reported thousands of `ErrIncompleteResponse`.

**Cause.** A sliced pass adds the partitions with records last, and only adjacent partitions shared a topic entry. Sarama keeps the last entry of a topic.

**Fix.** Every response is grouped by topic, and one without a session is in request order.

**Cost.** One grouping, and without a session one sort, per response.

**Test.** `FetchProgressTest.listsEachTopicOnceInALargeResponse`.
