# An opening group of long frames is dated by a later partner

**Found by** a sweep of the simulator, seed 2100093612 with `-sources mixed`.

**How it showed.** An undeclared source sent two frames in a group of 2 s, and led its declared partner by 0.42 s. With no fault, a joiner got its first group at 4.005 s of a budget of 4 s, and at up to 4.14 s at other phases.

**Cause.** The group was whole when the ingress asked for it, so it was dated as if its last frame had only just been made, 0.89 s too young. The source's next group showed that, but a count that is not yet steady
has no cover, and so gave a date that was a long frame too late. The partner's date was then the earliest. The copy seemed to trail it by nearly the whole allowed skew, which left no doubt to add.

**Fix.** `birthByLater` in `splice/cover.go` dates such a copy by a later group of its own life, before its frame is taken off. It applies only to frames of over 100 ms, from a source that is not yet steady, beside one that is.

**Test.** The simulator's `opening-group-of-two-frames-beside-a-later-partner`. With `-near`, 312 of 600 seeds failed, and none does now.

**Cost.** A joiner may start a group later, when the one before is too old.
