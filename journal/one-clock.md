# One clock for each track

## The problem

The estimator ran beside every declaration, and the earlier date won. So a source that had stated its period, or whose catalog said that its
timestamps were the media's, still met the estimator's mistakes. Over twenty open bugs had that one cause, and each guard against one had lost data in another.
Both stock media publishers have a true clock and a catalog that says so. On lite-04 only the video's was read, and only after a trial of 1 s.

## The decision

What is declared chooses the clock (`ingress/choose.go`): stated births, events, media time, or numbers times a period. `guess` dates only a track with
none, and a secured mesh refuses such pictures or sound. `core/clock` has the rules, and `timetable.Stamps` the arithmetic of media time.

The tests of sources with no clock are run again with media time, sending the same frames at the same times (`TestWithMediaTime`). That is how the rules below were found.

## Media time

A frame's timestamp is believed unless it breaks one of three things.

| Rule | Why | What failed first |
|---|---|---|
| A frame that steps back further than the last step forward is no B-frame. | B-frames lie between the last two frames that rose, so this needs no threshold. | At one frame a second a step back hid there, and cost 20 s. A steady group with all its frames in too little time now shows it. |
| A step that nobody waited for is a leap if it would put the frame before its time, or if a late source is otherwise no faster than its frames. | Freshness wins. | A late source that dropped frames, or skipped groups, stayed late. A step that the numbers explain is now believed. |
| In a backlog any other long step is believed, but the groups wait for the backlog's end. | A still picture and a leap look alike until then. | |

Judging a late source's pace at each group's end never forgave one that sends segments, whose ends are unequally late. It is judged at the last frame before each wait.

Of 2,000 drawn sources with true timestamps (`TestTrueTimestampsGiveTrueAges`), one had a group misdated, after a reconnect that sent groups again, newest first, with timestamps from 0.

## Sweeps

The simulator's sources can now say that their timestamps are the media's (`-sources stamped`), and every saved scenario with a guessed source is run again with a clock.
The first sweeps and those scenarios found these.

| What failed | The rule that mended it |
|---|---|
| Live batches kept an opening burst going for 10 s. | A burst goes on only while it gains in all. |
| Timestamps from 0 passed for the last connection's, and the source was 4 s late. | The numbers are the least time that has passed. A young count carries nothing over. |
| A slow source contradicted its period, and the guess that took over knew nothing of its lateness. | Delays and slowness contradict no period that has held. |
| A slow source's backlog, which had waited through its relay's pause, passed for live. | The pause is charged for as long as the source is late. |

Then 8,000 fresh seeds each of nine sweeps had no breach: plain and crowded with media time; plain and crowded with the library, with and without a line-up;
mixed with and without one; and mixed, crowded and with one. [Three cases](bugs/first-viewer-of-a-source-with-no-period.md) stay open, which the guess has too.

Without the guess beside it, a library's frame takes the ingress and its feed 0.57 to 0.82 µs, against 0.75 to 0.79. With a group for each frame that is 5.8 to 6.1 µs, against 7.0 to 7.7. Those are three runs each, on a busy machine.

## Options that lost

| Option | Why not |
|---|---|
| Delete `guess`, and give tracks with no clock a small estimator | An earlier prototype broke 52 of 279 tests, and served stale groups in the sweeps. |
| Refuse a source whose frames contradict its declaration | Three odd groups would take a channel off the air. It falls to its next clock, or to `guess`. |
| Believe every timestamp of the Go library | It asks for the media's own only with a `Period`. A program that counts frames would have gone dark, so timestamps that no frames could have are set aside. |
| Let a slow source contradict the line-up's period, as it may a URL's | One that was slow from its start was then served 11.8 s old by the guess. It is now late, with the alarm. |
| Date a source with both media time and a period by its numbers | A feed that loses 6 s of input, and goes on with the next number, would be dark for 20 s. |
| Charge captions with the lateness of media that is guessed | A young guess knows its lateness only at a group's end, and captions passed meanwhile. They are events only beside a clock. |
| Hold a track's groups until its catalog comes | On lite-04 their timestamps depend on it. The ingress puts off asking for the track instead, for up to 1 s, and only if it would otherwise be refused or had a clock before. |
| Refuse only the track, and keep the session | Only a session's close carries a reason to the publisher. A track that a catalog leaves out is never refused, so a viewer can't close a source by asking for one. |
| Delete the ingress's older rules | Each of twelve was turned off by itself: two of the cover's, kept captions' births, a quick restart's succession, withholding, the slip, the early report of a new date, a change of clock in mid-group, strides beside a clock, asking sooner after a catalog, and two uses of pings. Eleven failed a test. The early report failed none, and [has since proved needed](bugs/partner-of-a-forgiven-source-is-taken-for-renumbered.md). Most serve sources that state little, so they stay while the line-up is optional. |
| Refuse strides | The library has always allowed them. |

## Costs

- The code is larger. `guess` must stay for tracks with no clock, and `clock` has its own, shorter rules for opening bursts and short groups.
  `ingress` has 1,877 lines, against 1,566 at ae1f77f5. The tests of the core and the simulator reach all of it but limits, refusals, warnings of slow links and a few guards, so nothing there was left over.
- A source's opening backlog is waited for for up to 10 s, where it was 1 s. On a thin uplink a first viewer can start a group later.
- Payloads that run evenly slow or fast under a `legacy` catalog are believed, where the trial caught them.
- A track's first group is still guessed under `timing: guess`, if it comes before the catalog.
