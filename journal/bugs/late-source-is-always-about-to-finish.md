# A source that is late for good keeps its viewers beside a punctual one

**Found by** a sweep of fresh seeds: 950052849, with mixed sources. The bug was in no release.

**How it showed.** Main trailed by 1.2 s. When the spare came back on time, the edge fetched the end of each group from it, and delivered main's copy all the same.

**Cause.** A route [keeps a group that it has all but brought](source-changes-once-too-often-after-faults.md). The spare was asked only when main was overdue, and by then main always lacked under 190 ms.

**Fix.** That holds only for 450 ms after the rival's source finished the group (`aboutToFinish`, [since deleted](../splicer-rules.md)).

**Test.** The simulator's `late-source-is-always-about-to-finish`. Of 200 scenarios near it, 104 failed, and none does.

**Cost.** None seen.
