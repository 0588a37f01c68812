# Numbers that never go back, and that a pair agrees on

## The problem

Two faults had one shape: a number depended on who had counted it.

- At 29.97 frames a second, a keyframe near a boundary has two possible numbers. Receivers waited up to 42 s to find out which, in three different ways, and could still disagree.
- A sender's restart took the numbers back. Every relay then renumbered its HLS by itself, with 370 lines of bookmarks, counts, eras and runs, and four open bugs.

## Wandering keyframes

[No rule makes all receivers agree at once](bugs/receivers-of-a-29.97-feed-number-it-differently.md). So they start at once, the higher numbers win, and the edge delivers no group that begins
before the last one ended. The waits went, with `quiet.go`. In the tests of pairs, two receivers are one apart until one whole group and the relay's word have passed. With no word it is one turn of the wander.

**Not done: learning the length from two keyframes.** Dividing by 180,180 ticks needs no partner, but 60 frames and a keyframe forced every 2 s look the same for 17 groups,
and [the wrong guess loses groups](bugs/keyframes-on-the-clock-lose-groups-at-29.97.md). It would also part every new publisher from an older twin. `--group 2.002s` states the length, and then numbers are a function of the ticks.
Without it a standby joins its partner's count, where it used to be one number ahead for every 33 minutes that the partner had run. For that, a mark is now sent again when it is an eighth of a period out, and not half.

## The shift

| Option for a publisher's start | Verdict |
|---|---|
| Always Unix time | Reasoned through, and not built. Receivers on two sides of a cut would round it differently, and after a day their clocks have drifted from the feed's. Encoders that are not aligned would look nearly so, and raise no alarm. |
| Always the feed's own times | As before. A pair needs no word, but a restart goes back. |
| **The feed's own, unless the relay shows that they would go back** | Chosen. A feed that never steps back is numbered exactly as before, beside an older publisher too. |
| **And Unix time for a lone input that counts from 0** | Chosen with it. That is the input which goes back at every start, even when its relay restarts too. |

The shift is stated, in each group's run, and goes by the health record to the partner's relay. It can't be inferred: skew between sources may exceed half a group.
Since it is exact, it need not be whole periods. A splice of 0.4 s is shifted by 0.4 s, and both tracks keep every group, where a whole period would leave a hole of 1.6 s.
After a pause it is rounded up to 0.5 s. A whole period could put a source 2 s ahead of a partner that did not restart, which the edge would then call late.

The same notice carries the channel's time, so the publisher no longer watches its own channel to count MPEG-TS's wraps.

Leaps ahead are shifted away too. A sender that restarts with arbitrary times leaps half the time, and ffmpeg's HLS reader loses its sound at a leap of over 13 hours.

A publisher that starts again first judged "the same feed" by the time that its input had reached, with 1.5 s of slack. A sender that had run for only 2.4 s passed for that, and was dark for 20 s.
It now goes by the input's first timestamp, which a feed that ran on always has after the last one published.

My first version took Unix time only if the relay could see the whole mesh. A relay that has just started never says so, and that was the very case.

## What is left

The rule that the higher shift wins has since given way to [ranks](who-gives-way-in-a-pair.md).

- ffmpeg turns a step back into frames whose times stand still, garbles B-frames' offsets, and treats sound otherwise. That is not undone.
- A relay remembers only what it has seen. A feed with times of its own that goes back is a new count if its publisher comes to a relay that has started since. At first only an ingress remembered, and a publisher that came back at another relay ended every HLS playlist.
- If only one of two encoders restarts, it goes on by the clock, and may be out of step with the other by part of a group.

## The details at 85d7d45d

The manual gives only the outline of these.

**Group numbers**

A publisher numbers each group by its keyframe's timestamp, divided by `--group`. Where keyframes have moved, numbers drift from that, and a publisher that starts takes the drift from its partner or its relay.

Numbers must never go back, and must keep to the clock. Where a feed's timestamps would not, the publisher adds an offset to them.

| Event | What the publisher does |
|---|---|
| Timestamps step back or jump, at a splice, a loop or an encoder restart | It adjusts the offset, and loses at most the group that was cut. Behind an ffmpeg that writes MP4, which hides a step back, it exits and continues when restarted. |
| A sender returns with timestamps that have skipped less time than it was away | It adjusts the offset, once the feed keeps pace. A sender that resumes exactly where it stopped is [late](../docs/live-edge.md#age). So is a receiver whose partner's feed lost no time. |
| The feed loses a little, and then comes later | It keeps its offset, and calls the feed live once that keeps pace. Beside a partner that gets the feed sooner, it is late. |
| Keyframes move, as at an advert break or a loop | It makes one group short or long, and loses nothing. Timestamps stay as they are. Pictures after a keyframe within a group can wait for its end, until the feed has shown whether such keyframes restart the interval. |
| It starts while a source of the same feed is live | It adopts that source's offset. |
| It starts while a source of another feed is live | It takes that source's numbers to within half a group, and relays raise `misaligned`. Viewers fail back to it only if it is taken or preferred, or has a lower `--cost`. |
| Its encoder restarts while [a slate](../docs/slate.md) is on the air | It adjusts the offset, so that its first keyframe is on the slate's next boundary. |
| It starts alone | It continues from the channel's last timestamp, if any relay saw that within 10 minutes. Otherwise it begins a new count, and a feed that counts from 0 is moved to Unix time. |

Unless [the line-up](../docs/line-up.md#two-encoders) says otherwise, two feeds whose timestamps are within 30 s are taken for one, which one receiver gets late. They are not if both count from their own start, and began with different bytes.


Two receivers of one feed can have different offsets for a few seconds, or for as long as a partition lasts. When they hear of each other, the first of these rules that applies picks the one that keeps its offset.

1. The one whose count began first, by the publishers' clocks. That also holds if it has died.
2. The one that has been on the air longer since it started, or since its feed stepped during a gap or a loss.
3. If those times are within 1.5 s, the one with the higher offset.

The other adopts that offset. If that takes it down by more than 0.5 s, it connects again, and viewers who had only its numbers get `renumbered`.
