# One scrambled packet of teletext panics the publisher

**Found by** an independent test against the standards.

**How it showed.** One packet of a teletext stream had its scrambling bits set. Both receivers of the feed exited with a nil pointer, and the channel was unavailable (P2).

**Cause.** `transportStream.Scrambled` warned through the stream's track, and teletext has none. The fuzzers could not find that: none of their seeds had teletext, and a checksum keeps them from changing a map.

**Fix.** Teletext has its own warning. The fuzzers now start from feeds with every codec, teletext, cues and streams that are not carried.

**Test.** `TestNoBitOfAPacketsHeadBringsAFeedDown` in `internal/clients/transmux`. It flips each bit of the first six bytes of each packet.

**Cost.** None that is known.
