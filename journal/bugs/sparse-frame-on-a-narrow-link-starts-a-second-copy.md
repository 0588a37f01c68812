# A sparse frame's time on a narrow link starts a second copy

**Found by** sorting the failures of `go run ./bench/sim -narrow`.

**How it showed.** With one to four frames a group and no fault but a narrow link, viewers skipped two or more groups, just after they joined or the link became narrow.

**Causes.** Such a frame is late by its own time on the line. It took two of them to show a backlog, and the edge asked for a second copy as soon as the first had come.
For a track's first viewer, the ingress has not yet timed the gap between frames, so even a frame that was crossing counted as silence.

**Fix.** One slow frame keeps other routes off that link until the next is overdue. Until the gap is known, a frame's share of its group stands in for it (`OnItsWay` in `feed/backlog.go`).
A feed's first group is also shed by the time that its first frame covers, as later ones were.

**Tests.** `sparse-frame-is-slow-to-cross-a-narrow-link.yaml`, `first-viewer-of-sparse-frames-behind-a-narrow-link.yaml` and `narrow-link-counts-a-frames-cover.yaml` in the simulator.

**Cost.** If a sparse frame meets a lost packet and the source then stalls before the next, a standby behind the same link is asked 345 ms later.
