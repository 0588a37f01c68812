# An upgrade under manual failback can replace a take

**Found by** upgrading real relays one at a time, while checking the file of takes.

**How it shows.** Each source lists one relay. Take the backup, and upgrade its relay first. The main source's relay, which is not yet upgraded, takes the main source.

**Cause.** The first fix let relays obey the takes that older relays write, which have the next version.

**Fix.** An operator's take outranks any relay's. Relays that are not yet upgraded follow their own until they are.

**Test.** `TestATakeByARelayOfTheLastVersionGivesWayToAnOperators` in `internal/core`.
