# Following a partner's clock

## The problem

A source with times of its own is put within half a group of its partner as it starts. That was all. Clocks then [drift](bugs/unlocked-encoders-drift-until-a-failover-is-dark.md), or the
[estimate was wrong](bugs/standbys-slow-start-numbers-it-ahead.md), and edges take the one with the lower numbers for late.

## The design

- Each publisher compares its clock with its partner's at every fragment. Beyond half a group and 0.3 s, one moves its timestamps, and so its numbers, by whole groups.
- **The one that nobody watches moves.** Its ingress knows that at first hand, and says so with the timeline. If nobody watches either, the junior does, and the senior waits 12 s. If both are watched, or the relay is older and doesn't say, the slower moves up, later still. A watched source never goes back.
- A source that goes back leaves out the groups whose numbers it has used. Its count goes on.
- One that gains suddenly holds its input until it keeps pace, so edges never see it ahead.
- **Lateness is not drift.** Each side's loss on the wall clock counts as drift up to 0.5%, and as lateness beyond that. No move makes up for lateness, since that would serve old pictures as live, and some twice.

Two receivers of one feed never move, and nor do two encoders that pass for one clock. Their timestamps name the same pictures.

## What was tried

| Option | Verdict |
|---|---|
| The slower leaves out a number, and timestamps stay | Reasoned. It is the smallest change, but timestamps then part by 4 s a day, and would go back at a failover. |
| Slew the timestamps a little in each group | Reasoned. Numbers still have to skip, and each change of shift is a new health record. |
| The slower always moves up | It ran so by mistake, before the relay's word arrived. No picture was lost, but a healthy main source gives its viewers a hole of 2 s in its timestamps, for the sake of its standby. It stays as the last resort. |
| The faster ends its count, as after a partition | 6 of 60 stories got `renumbered` at the next failover. Edges take a new count that is over 0.55 s from another for a different one, and unlocked encoders are up to 1 s apart. |
| The faster goes back, and its timetable pardons the lateness | 1 of 20 stories lost a group. A pardon is taken back when its source gains, and a fast clock does. The timetable is now moved outright. |
| One threshold for both | At 50 ppm the watched source moved first, since a record's 0.2 s of slack hid the drift from its partner for an hour. Its threshold is now 0.3 s wider. |

## Measured

In virtual time, 30 of 30 stories with a clock 2 to 4% fast kept every viewer on the main source with even timestamps, and so did 90 of 90 with a standby that made up 2 to 7 s.
Over 48 hours at 50 and 1,800 ppm, two timelines stayed within 1.8 s, with no move to spare.

## What is left

- A clock that is over 0.5% slow counts as late. The manual allows 0.1%.
- The relay's word that nobody watches can be 3 s old. A failover in the 3 s before a move back costs a group more.
