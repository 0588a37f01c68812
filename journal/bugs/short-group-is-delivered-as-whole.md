# A group that is known to be short is delivered as whole

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** A stock source declared `frames=50` and finished a group after 15. With no standby, viewers got the 15 as a whole group. So they did with a standby, if an undeclared source cut one of its first groups short.

**Cause.** The ingress only flagged the group, and the edge delivered it once no longer copy came. An estimate of the usual length needs three groups. The simulator's judge excused both.

**Fix.** The ingress aborts a group with fewer frames than are declared, even one fewer. A count that varies is told apart by timestamps that run straight into the next group, or by a second such group within 64, and raises `contradicted`. An edge holds one of an undeclared source's first groups until the standby has ended it too (`splice/measure.go`).

**Test.** `short_test.go` in `internal/core`, and the judge's `checkShortGroups`.

**Cost.** A count that varies may lose one group before it is known to, and a wrong count loses a lone source's first two. The first three groups of an undeclared pair wait for the later source.

**Tried.** Aborting every group that lacks a frame lost 6% of groups at 29.97 frames a second. Letting one frame pass broke P1. Measuring single frames against the standby changed the source for nothing, since reports are 100 ms apart. Going by time alone took a slow source for a longer copy.
