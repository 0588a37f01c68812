# What the browser tests measure

**Problem.** Two tests failed in CI on 32 cores. `<moq-watch>` had its sound 303 and 426 ms off against a limit of 200, and a page stayed for 40 s at a relay that ran
8 ms in every 500. Neither was a fault of the relay or the library. On two cores the first failed in 5 of 5 runs, and in 4 of 4 with the released binary.

## Sound in step

The player times pictures by the earliest arrival of a frame. Its sound goes by when the end of a group leaves the decoder. So the sound is late by the least time
that the page has taken to decode a group, and only a quicker group corrects it. A record of every picture showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| The fault came while the browser was still starting, and the standby's groups, being later, never corrected the first slow ones. | With the standby 400 ms behind, a steady 254 ms from before the fault to the end | The test waits until a group's worth has played in step. |
| The two encoders were as far apart as their start-up times. When an earlier source takes over, the picture jumps at once and the sound follows after decoding. | With the standby started 150 ms early, 276 and 396 ms for a moment, in both pages | One ffmpeg encodes both sources. A stall withholds its output. |
| Two pages decoded their groups at the same moment. | On two cores, after the changes above: 114-156 ms with two pages, and 15-132 (median 53) in 24 runs with one | Each page has its own test. |
| A joiner's first group was reset as stale after its timed eighth. Chromium stamps sound by counting samples, so its stamps were short ever after. The player places sound by the end of its buffer, whatever the stamps. | 1,966 and 2,075 ms; the decoder's input had a gap of 1,792 ms after 10 frames | The test records the times that go into the decoder. It can now see a gap in the sound, which the counted stamps hid. |

The suite also starved itself. It allowed two cores a file, but four files start 3 to 11 tests at once, so 32 cores began 28 meshes in the same second, and one test alone uses
18 s of CPU in its first 11. Those files now run after the others.

Wrong guess: that Chromium's software GPU was the cost. With `--disable-gpu` every process used as much CPU as before.

## The starved relay

A relay that runs every 500 ms sends each group in the same slot, since 500 divides the period. If 8 ms are enough for that, every group is about 300 ms late, and the page's patience
grows to match. It then has no reason to move, but the test demanded that it did. The 40 s were not reproduced on shared cores; pages there stayed for up to five groups,
with ages such as 2255, 2278, 2269, 2267 and 2274 ms, and left at the first group that missed its slot.

The test now starves the relay for four groups and then stops it. The page must have left by the end, as before, and no two groups may be more than 3 s apart, which only the first pair was held to.

## When the host withholds the CPU

Three tests failed in a run during which the host took most of the CPU. None was a fault of the relay or the library, and the first had failed in this way before the changes that were suspected.
To imitate the host, a real-time process on each core spun in random bursts of 60 ms on average. Busy loops are much milder, since the scheduler favours a process that has slept.

**Sound in step, again.** The reported place of the sound was 215 and 274 ms off. In the second, it crept from 140 to 220 ms in five seconds while the pictures kept their time to within 20 ms.
Chromium's sound card drops the turns that it misses, and the player catches up only after a group that it decodes quickly. Before the fault it had been 290 ms.

The page now applies the player's rule to the times at which it received the sound, which leaves out decoding and missed turns, and the test holds that to 150 ms where the reported place had 200.
With `HITLESS_TEST_IDLE=1` the reported place is still held to 200 ms too, and otherwise only to 1 s for most pictures.
On idle cores the two differ by 10 to 110 ms, and by more just after a leading standby takes over. A standby that leads, which was exempt, is now held to it too. A relay that was altered to hold groups back failed the test in each of three ways:

| Alteration | As received | As played |
|---|---|---|
| Sound is 1.3 s late after the fault, and runs dry | 194 ms | 215 ms |
| Both are 220 ms late, and after the fault only the sound | 236 ms | 263 ms |
| Sound is always 220 ms late | 226 ms | 232 ms |

**A tight budget.** Of its 2,750 ms, a mover loses 250 to the doubt about a lone source and 50 to the last mile. The page doubts its relay at an age of 1,820 ms, and gives the paused second one 200 ms or
5/4 of its own first handshake. That leaves at most 430 ms for the move. With three busy loops a core the group came at up to 2,368 ms in 8 runs each before and after the suspected changes, alike in both.
With 70% of three cores withheld, handshakes took up to 700 ms or more and 9 of 10 runs failed. Reloading the pages, so that the first handshake is a warm one, did not help: 5 of 7 failed.

So the test measured how quickly a starved browser connects. It is unchanged, but runs only with `HITLESS_TEST_IDLE=1`. In its place the case runs in virtual time for both libraries, in `web/test/driver.test.ts`
and, against the relay's real sessions, as `TestATightBudgetLosesNothingWhenTheNextRelayIsPausedToo`. Both fail if the question that a tight budget asks is taken out. The same fault with the default budget still runs in Chromium.

**HLS players that never started.** The main source and its standby had an ffmpeg each, as far apart as their start-up times. The test waited for a main source that trailed, and that the relay therefore did not use.
Starting it 1 or 3 s late failed in 4 of 4 runs, before the suspected changes too. One ffmpeg now encodes both, also in the tests of the example's formats.

The other way to start on the standby needs no starvation. A viewer that joins a channel in its first seconds gets whichever source is first with a group, and the relay goes back to the main one 7 to 22 s later.
On one relay, an HLS request in the first 3.5 s got the standby in 11 of 12 cases, in 8 of 12 with the released binary, and from 6 s in none. With an Opus standby, going back can stop hls.js before the test's fault.
Elsewhere it used up most of the wait for the main source, or left the sound on the standby, which the fault then missed. So the tests that must begin on the main source wait until both work, and those of HLS until
both have filled a playlist. The example's tests still join at once, and `TestAViewerThatJoinsAPairInItsFirstSecondsPlaysOnAndComesToTheMainSource` has such joins in virtual time, with either source dying.
No test has an HLS player join so early. In six trials with hls.js and ffmpeg, three began on the standby, the relay went back 10 to 11 s after the sources had started, and all played through the main source's death.

**hls.js at a relay that restarts.** The tests of a relay that never saw the source restart the only relay. If hls.js asked for a playlist while nothing listened, it never asked again: it does not repeat a request that got no status.
With ten such tests at once on seven cores, 8 of 20 stopped, 7 of them after a refused connection, which none of the others had. That is the player's own limit, and the tests are about what the new relay answers.
They now repeat the page's failed requests, as a load balancer would, and 20 of 20 played on.

The file of these tests also began 15 browsers at once, beside three other files. It now runs a test for every six cores, such files run one by one, and the other files have ten cores each.

## The same kind in the Go tests

On two cores the end-to-end test of the contribution recipes failed in 2 of 2 runs: both sources fell seconds behind the clock, and their groups were dropped as stale. Each mesh with
ffmpeg keeps over half a core busy, and the RTMP one up to 1.5 under the race detector. One such mesh for each core still failed under the race detector. One for every two cores passed, in 178 s against 172.
