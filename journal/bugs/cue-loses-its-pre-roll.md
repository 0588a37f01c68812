# A cue loses its pre-roll (open)

**Found by** a review of the design.

**How it shows.** A cue that the feed announces 8 s ahead reaches viewers 0.5 s before its picture.

**Tried.** Sending each cue as soon as it is heard, up to 15 s ahead. Cues then came out of the order of their splices. A break that the feed moved by 2 s was sent with both times, one that it cancelled in time was sent too, and so was one whose picture then passed in an outage.
A joiner would also miss any that was sent over a budget before. It was undone.

**Test.** `TestACueIsSentOnceJustBeforeItsPicture` in `internal/clients/grouping` demands today's answer.
