# Captions were lost for 10 s and more after a source reconnected (partly open)

**Found by** a tester of the core, on real processes.

**How it showed.** A source with uneven, undeclared captions was away for 5 to 8 s, before its ingress had seen seven of them. Its video played again at once, but up to five captions were dropped as stale.
If it was the standby, viewers of the healthy main source lost captions too.

**Cause.** A young track's absence counts as lateness until its numbers make that up, by a period guessed from two or three groups. The ingress did that, and so did the edge. Captions have no period.

**Fix.** At the ingress, groups of up to four frames with timestamps, on a track not named as video, owe nothing for the absence while the source has a track of many frames that is not seen to be late (`videoExcuses` in `guess/events.go`).
The edge no longer counts on from the first single frames of a track with timestamps that the catalog doesn't list (`byCount` in `splice/liveedge.go`).

**Tests.** `TestCaptionsGoOnWhenTheirSourceReturns` and `TestCaptionsOfASourceThatReturnsLateKeepTheirAge` in `internal/core`. Of 40 drawn channels, 13 lost captions, and now one does.

**Cost.** If the source returns late and its timestamps hide that, a caption that comes before its video shows it passes for fresh. So do all its captions if it returns at another ingress. Both were so already for uneven captions once their ingress had seen seven.

**Still open**, and not reached. Captions are still lost on lite-04, or if nobody watches the video, or nobody at the edge the catalog. Those cases of the first test are marked as expected to fail.
One is lost if they seem even by chance within 20 s, as the edge then counts on from the last connection (`TestCaptionsThatSeemEvenGoOnWhenTheirSourceReturns`, marked).
