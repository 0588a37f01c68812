# Who gives way when a pair's times differ

## The problem

[The first design](numbering.md) rested on three assumptions: the higher shift is right, a partner's shift is current, and times within 30 s are one feed.
Independent tests broke each with plain restarts, and viewers got `renumbered`. A shift ends at each step, and a partner's word can be 8 s old. Only the channel's clock outlasts steps.

## The design

- **A source states a rank**: when its count began, and when it last had to estimate its place on it. The senior never moves.
- **A shift is stated for one picture.** A word from before a source's last step, or for a picture that it has not reached, is ignored.
- **The ingress says where a source stopped**, and a publisher hears of its own last life. That tells a restart from a late feed.
- **A newcomer that matches nobody goes by the channel's clock**, once its input keeps pace.
- **A count that began in ignorance gives way to an older one**, live or dead. One rule serves a partition, a relay that answers late and a relay that has restarted.

The rank travels in a new `skip` box, in the health record, and in the text of the timeline's notice. Older programs ignore all three. Beside an older publisher, or at an older relay, the higher shift still wins.

## What was tried

The sweep is `TestAPairKeepsOneCountThroughRandomStepsAndRestarts`. These are its failing seeds, of 500 for each story. The first two columns are from its first form, which had no wraps and only 25 fps.

| Story | Before | A rank of one number | As built |
|---|---|---|---|
| Steps alone | 115 | 0 | 0 |
| A receiver restarts near a step | 225 | 0 | 0 |
| The sender restarts | 202 | 11 | 0 |
| Encoders restart in turn | 500 | 0 | 0 |
| A receiver restarts beyond a cut | not run | not run | 0 |

All 11 were traced. Each has a restart whose step back equals its gap to within 0.5 s, so the sender resumes where it stopped.
Such a sender is late by design, and the sweep had demanded that it keep to the clock. It now allows for exactly that lateness, so those seeds pass through a change in the judge.
`TestAnEncoderThatResumesWhereItStoppedIsLate` holds publishers to the other side of that rule.

| Option | Verdict |
|---|---|
| Wait 8 s after a step before following | It mends one case, and leaves the newcomer in charge. |
| A rank of one number, inherited at a restart | Reasoned through and dropped. A source that restarts beyond a cut, and has missed a step, would outrank a healthy partner. |
| The senior wins even if both estimated at once | The junior may be playing, and may have to go down. It then needs a number that viewers have had, and they lose a group. So within 1.5 s the higher wins. |
| Withhold groups for any move down of under 1.5 s | The source's own timetable then called it 2 s late, and the channel was dark for 20 s. It now recounts from 0.5 s. |
| Place a restart by its own clock, and refuse the partner's shift until its next mark | Dropped unbuilt. A scene cut would give the wrong phase, and the next mark can be 10 minutes away. Marks are now taken as a group begins, and told at once when the shift changes. |
| Rank by age, with no wall clock | Two sources measure ages differently, so both or neither could give way. |

The sweep models the relays. `test/feeds` runs the real ones in virtual time, with sound and a viewer. It found three older bugs that the model cannot show:
[later boundaries](bugs/restart-with-later-boundaries-passes-for-late.md), [sound after a pause](bugs/sound-misses-a-jump-after-a-pause.md) and [moved keyframes](bugs/moved-keyframes-raise-a-pairs-numbers.md).

## What is left

- Counts are compared by the publishers' wall clocks. One that starts beyond a cut, with a clock that is slow by more than the channel's age, takes the channel with it.
- Two encoders that are not locked to one clock agree only to within half a group, so [a change between them skips](two-encoders.md).

## During an upgrade

A pair with one publisher of dcde4000 was run on real processes, with the older one in each role. Its feed counted from 0, and stepped back by 20 s and ahead by 100 s. A failover after that lost nothing. Only a publisher from before that release is left `misaligned`.
