# Newcomers turn a recorder, or one viewer, out

**Found by** an independent test of [who gives way](../who-gives-way.md).

**How it showed.** Players filled a relay at which a recorder had 12 channels, and six lost up to 17 of 24 groups. One `hitless watch` of 3 Mbit/s was turned out for players of 300 kbit/s.

**Cause.** Any address with over a tenth of the seats gave way, whatever it held them for.

**Fix.** Four sessions on each channel are one viewer's share. Only the sessions beyond those are ranked, and taken back.

**Test.** `TestNewcomersTurnOutNoRecorderAndNoLoneViewer`.

**Cost.** A client that reads many subscriptions on few sessions, or spreads over many channels, keeps its seats. A recorder that joins a channel which four others at its address already watch is still extra, so the manual says to list such an address.

**Not done.** Sparing operators' tokens: a recorder needs only a viewer's. Sparing all who read: one client that reads and discards could hold every seat again.
