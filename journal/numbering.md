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
