# A switch blames the wrong relay or link, or forgets which it was

**Found by** a tester of the live page and the metrics.

**How it showed.** When a relay died a second time, its first switch named nothing. A drain read as a failed link, a source's death as that of a relay killed 3 s later, and the death of both ingresses as nobody's.

**Cause.** The blame was worked out at each request, from each part's latest failure within 5 s of the switch, whatever its cause. After an outage, the switch comes long after the failure.

**Fix.** The relay notes the blame in the 5 s after a switch, and keeps it. Only a cause that a path can bring about gets one, and the search goes back to the old route's last group.

**Test.** `TestASwitchNamesWhatFailed` and `TestASwitchKeepsWhatItNamedThoughThatFailsAgain` (internal/relay); `TestASwitchAfterAnOutageSaysWhenItsOldRouteStopped` (internal/core).

**Cost.** One reading of the topology a second, for 5 s after a switch.

**Tried, and left.** A source that falls silent within 5 s of an unrelated failure on its route is still put down to that failure, since the edge can't tell the two apart.
