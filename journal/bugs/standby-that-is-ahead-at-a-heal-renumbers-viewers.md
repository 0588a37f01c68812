# A standby that is ahead at a heal renumbers viewers

**Found by** the random stories in `test/feeds`.

**How it showed.** The standby restarts beyond a cut, after a step that it has missed, so its numbers are 12 s ahead. At the heal it gives way, as it should. But if an edge has one of its groups before that, viewers leap ahead and then get `renumbered`. Some seconds later both sources leave out a number, and a group of sound is lost.

**Cause.** An edge outvoted a newcomer only in favour of a source that a partner had borne out. And a publisher keeps the last mark that it has heard of its partner. That of the standby's old times outlasted the move, and the main source followed it.

**Fix.** An edge doesn't use a source that states the same pictures under higher numbers and a higher shift, while the source that it plays supplies. A relay tells a publisher no mark of a junior that has another shift.

**Test.** `TestAStandbyThatIsAheadAtAHealIsNotPlayed` in `test/feeds`. Without the first part 9 of 10 moments of the heal failed, and without the second 7.

**Cost.** None was found.

**What failed at first.** With a round trip of 800 ms to the standby's publisher, the edge [did not know the pictures for the same](receivers-that-place-a-restart-differently-repeat-a-group.md).
