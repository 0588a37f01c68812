# A screen that had just gone still was misdated at a new ingress

**Found by** the developer who fixed [frame rates](change-of-frame-rate-misdates-groups.md).

**How it showed.** A screen went from 25 pictures a second to one in 2 s, and its publisher changed relay 4 s later. Its groups were then dated 1.95 s too early, which left nothing of the default budget, until it had been still for 20 s.

**Cause.** The publisher still stated births by the old rate. The new ingress had seen no earlier group, and took a whole frame off them. A slow source that is late by a frame sends exactly the same.

**Fix.** While its frames come late, the Go library adds a *cover* to each birth: the length of the last frames that came on time (`Timetable.Cover`). An ingress that has no earlier group takes no more than that off.
A relay says in its first clock notice that it takes the field.

**Tests.** `TestAScreenThatHasJustGoneStillKeepsItsDatesAtANewIngress` in `internal/core`, and `TestARelayIsToldWhatFramesABirthGoesBy` in `client`.

**Cost.** Up to 4 bytes in a late group's header. The library of the last release doesn't send them, and needs upgrading for this.

**Considered.** Moving the births themselves as soon as the frames lengthen, which needs no new field. A birth goes out before its group shows its rate, so a source that then went back to short frames and stayed late would have a group dated 2 s too young.
