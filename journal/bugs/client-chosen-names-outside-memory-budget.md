# Names that a client chose were kept without a limit on their bytes

**Found by** reading the code, after fetch sessions had shown the same mistake.

**Symptom** Not seen on a cluster. One connection that alternated client ids could make the load meter keep 20,000 group ids of 32 KB, or
the quotas keep 100,000 client ids. Each connection kept its whole client id, and several copies of a SCRAM message of 16 KiB before
authentication.

**Cause** These tables were limited in entries only.

**Fix** The load meter cuts group ids when it stores them, and weighs clients by their ids. The number of quota accounts falls with the heap
and with the length of the id. A connection keeps 1 KiB of its client id, and the first SCRAM message has at most 2,048 characters.

**Cost** A broker with 512 MiB has about 14,000 quota accounts, beyond which clients share one per quota.

**Test** `LoadMeterTest.tracksFewerClientsIfTheirIdsAreLong`, `QuotaAccountsTest.sharesOneAccountAmongLongClientIdsBeyondMemoryLimit`,
`ScramExchangeTest.refusesOversizedFirstMessage`
