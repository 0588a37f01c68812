# A viewer stays dark after its line freezes, if most of its relays are cut off (open)

**Found by** the lead, with new scenarios for `test/promises`.

**How it showed.** A viewer listed six edges, five of which had no path. Its own line froze for 7 s. Seven of nine such viewers had nothing in the 14 s that were left.

**Test.** `TestSequences/most-edges-are-cut-off` and `one-of-six-edges-heals` are marked as expected to fail.
