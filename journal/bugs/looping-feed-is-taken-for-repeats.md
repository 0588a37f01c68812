# A feed that loops is taken for duplicates, and the channel goes dark

**Found by** an independent test of outside formats, and an independent test of ingest.

**How it showed.** A slate of 4 s gave one group and then `unavailable`. A tone that restarted on the same port was silent for 16 s.

**Cause.** The filter for packets that the network delivers twice remembered 1,024 of each PID, however old.

**Fix.** It remembers 0.75 s, by the PID's own timestamps. A packet that comes a fourth time is a shorter loop.

**Test.** `TestAFeedThatLoopsIsNotTakenForCopies` in `internal/clients/transmux`.

**Cost.** Under 2 Mbit/s, copies that a network delays by over 0.75 s are now played, as they were at higher rates. A loop shorter than that loses two rounds.
