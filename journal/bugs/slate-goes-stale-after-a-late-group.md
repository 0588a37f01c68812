# The slate's group went stale after a real one that came late

**Found by** the recorded check, at seed 97100 of its wider mode. After an outage of 2.3 s in which one of two slates died, three viewers of four lacked a group of sound.

**How it showed.** That record was lost. In virtual time, 12 of 120 random outages of 1 to 4 s lost a group of pictures, of sound or of both. The slate's death had no part in those that were traced.

**Cause.** The slate's group waits for a period and 0.7 to 1 s after the latest real one, so that a source which is late for good keeps its viewers. If that one came late, the slate's was nearly 4 s old by then, and was dropped.
Sound that trails its picture by 0.6 s is always that late. So is a group that a short outage has held up.

**Fix.** That wait is only for a source that is still sending. If it has begun a later group, or has sent no frame for 1 s, the slate's goes once it is itself 0.7 to 1 s overdue. A source that sends whole groups shows neither, and has the longer wait as before.

**Tried.**

- Having the slate make older groups when it is asked. It had made them all.
- Going only by a later group's start mended one of the 12, since a splicer opens that late.
- A silence of 0.7 s took the place of sound that a publisher fills up after 0.75 s, beside a live picture.

**Test.** `TestShortOutagesBesideTwoSlatesCostNoGroup` and `TestRandomShortOutagesBesideTwoSlates` in `test/feeds`.
