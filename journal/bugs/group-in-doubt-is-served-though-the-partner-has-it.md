# A group in doubt is served, though the partner has it whole

**Found by** a review of the known bugs.

**How it showed.** One receiver of a pair loses a picture that no counter shows, or some AAC, or 16 packets of a picture along with some sound. Viewers get its group, with the hole, the silence or the damage, while the standby has a perfect copy.

**Cause.** A publisher could only finish a group or abort it. A lone source must not abort on a suspicion, since [an encoder's own pause looks the same](group-that-lost-pictures-is-published-as-whole.md). So the suspicion was thrown away.

**Fix.** The publisher states it. It ends the frame beside the suspected loss, and each frame of silence that it has made, with a `skip` box. The ingress flags that group as it does a short one, and leaves those frames out of the length that it reports.
Edges already compared a short group with the partner's reported length, and took the longer, so `splice` is unchanged. So are the mesh's messages.

A publisher marks nothing unless a partner with its shift is live. Beside another feed, the change of source would cost more pictures than the loss.

**Test.** In `test/feeds`: `TestAGroupInDoubtComesFromThePartner` and the sweep `TestRandomDoubts`. `TestADoubtThatBothSourcesHaveChangesNothing`, `TestAGroupInDoubtIsServedIfThePartnerHasJustDied` and `TestAGroupInDoubtIsServedIfThePartnersCopyIsDropped` show that doubt alone loses nothing.
`TestOnlyAnUnusualGapIsDoubted` in `internal/clients/grouping` has the publisher's rule.

**Cost.** A group in doubt waits for the later source, and the edge asks for that one's copy meanwhile. In virtual time it came 400 ms later than usual beside a standby that lagged by 400 ms, and up to 620 ms later beside one that had just fallen silent. If the partner's copy is better, that is a failover.

**Weighed, and not built.** Doubting every gap would have edges fetch both copies of a feed with a variable frame rate for good, and change between two such encoders by chance.

**A loss in every group** was let pass from the fourth, as the feed's way. Each source now says in its groups whether it has that habit, and its partner hears of it through the relays. It stops doubting only if both have. Beside an older publisher or relay, which never says so, edges fetch both copies of such a feed.
Going by whether edges had stayed after three doubts needs no new word, but a pair that nobody watches at first would then doubt for ever. The tests are `TestALossInEveryGroupIsNeverServedBesideAWholeCopy` and `TestAGapThatBothSourcesHaveInEveryGroupIsSoonDoubtedByNeither`.

**Still open.** A doubt about video is let pass while the frame rate counts as variable. Nor is there a frame to mark if ffmpeg's MP4 leaves a hole at a group's very end. An ingress of an older release ignores the box. A loss that leaves no trace, such as exactly 16 packets within one picture, raises no doubt.
