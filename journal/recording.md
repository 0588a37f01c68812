# A recording is files that never change, whose names are its index

Viewers had 16 s of the past. Relays keep no media on disk, so a recorder is a library viewer. It must never lose a group that it
has listed, two must fill each other's holes, and both a folder and S3 must do.

## The index

| Option | Why not, or why |
|---|---|
| An index that is appended to | S3 can't append. Two writers need a lock or a merge, and a torn tail needs repair. Not built. |
| An index object for each minute, rewritten | Two recorders overwrite each other, and each group is written twice. Not built. |
| An embedded database | It can't be shared through a bucket. Not built. |
| **Names** | A group's name has its number, times, size, header and checksum, so a listing is a playlist. The same bytes get the same name from any recorder. A folder has 128 groups, so two hours are 29 listings a track. |

A file is written under another name, synced, and renamed. Its name shows before its folder is synced, so a reader syncs the folder
after it has listed it. The test that models a power loss at every step found one hole in the first version: a store's own folder was
taken for durable if it existed, though the process that made it might have crashed before it synced the parent.

## Numbers

A sliding window needs media sequence and discontinuity numbers that are the same at each reload and each recorder.

- The channel's own numbers go back when a source counts again.
- Numbers from the clock collide where groups are uneven, and jump when the period changes.
- Counting from an anchor in the URL fails once `--keep` has removed the anchor, which is at once for a window as long as that.
- **A log of runs** ties the channel's numbers to the recording's. Each is created exclusively (a hard link, or `If-None-Match`), so the first
  recorder decides and the other adopts it. Only this needs agreement, and it is rare.

A group belongs to a run if its period is the same, its timestamp is within three periods of its number's, and its date within 10 s of the
recorder's clock or [5 s of its publisher's](bugs/recorder-wrong-clock.md). That alone took a count that moved one group ahead for an outage, and gave wrong dates from then on. So a track
whose numbers skip while its stated origin moves also begins a run.

A recorder that restarts just as the count moves by under 10 s can't see that. It then lists a short false gap, or has two groups for one number and lists one.

A slate's groups are recorded, since viewers saw them. The index describes the programme, and any real copy of a group is preferred.

## Time

A number is not a time. At 29.97 fps groups outlast their period by 0.1%, an encoder's clock may be as far out, and a feed may be late and catch up.
Each of those began a run, which was a discontinuity and was numbered by the clock. So a run now has a cause, and one for *drift* keeps the numbering and is no discontinuity.
It begins when timestamps are two periods from their numbers, or when the publisher and the recorder agree on an origin that is 3 s from the run's. It begins after the last saved group, so nothing listed changes its date.

| Which date | Verdict |
|---|---|
| The relay's, which keeps Unix timestamps until they are a minute out | A slow encoder's programmes would be cut up to a minute wrong. Not built. |
| The publisher's, at once | Dates go back at every catch-up. |
| The publisher's, approached gradually | Every date is then a little wrong, and Shaka would trim each group. Not built. |
| **The publisher's, but a feed in Unix time may be 20 s late for 5 minutes** | The usual lateness makes no step at all. Until then dates are when the pictures were made. |

Shaka 5.3 lays groups out by their dates, except across a discontinuity. It stopped for good at a step of 23 s, while hls.js played on. So for a browser, and only for one, a step in the dates is a discontinuity. Both then played a step ahead and one back, 86 s of 86.

**When a gap is sure.** It was 10 s after the group's date, which a late feed or a backlog outlasts. It is now 10 s after a later group was saved, by the store's clock, or else 32 s after the date, when no relay would send it.
Both count only up to the oldest group that this recorder has yet to save. Listing no gap until media follows would be simpler, but a playlist that stands still for long ends some players.
A wait of 10 s for an outage was tried again. A feed that stalls for 15 or 26 s looks the same until it resumes, so all 12 such tests and all four random stories failed. A relay's `ended` would allow it after a clean finish, but a next programme whose dates begin late would then fill listed gaps. That was not built.
A feed that resumes after its numbers may have been listed as gaps gets new ones.

**Random stories** (`-stories N`) have two recorders, restarts, pauses, stalls, catch-ups, new counts and formats, lost groups and a full store, with gohlslib's parser holding five playlists to the rules from one reload to the next.
They found three faults in this change: gaps for a late feed's groups during a short outage of the store, a group saved twice by a recorder whose runs were a second old, and one lost when a recorder restarted within a catch-up.

On real processes, two recorders shared ext4 on a loop file for 3 minutes of kills, pauses of up to 35 s, freezes, unmounts, power cuts and a feed 12 s late. In five runs the recording had each of the 455 groups that a viewer got, once, and no listed entry changed.

**What still breaks the specification's rules** has marked tests in `open_test.go`. A browser's growing playlist says `EVENT` until `--keep` reaches its start.
Without the tag Shaka takes the playlist to slide, and skips 5 s. To keep the tag, the playlist would have to end under a viewer who is watching live, or list what has been removed.

## Players

hls.js 1.7 and Shaka 5.3 in Chromium played an ended span, a growing one and a sliding window, from a folder and from SeaweedFS 4.18. Each had seeks in both
directions, and passed a change of picture size and sample rate. The ended span had an outage of 10 s.

- Shaka takes `TIME-OFFSET=0` for no offset, and began at the live edge. It is now 0.001. It then skipped the first 5 s, until the playlist said `EVENT`.
- A last gap of 2.5 s raised the target duration in mid-stream. Gaps now stop short of that.
- hls.js stopped at a gap after a seek back, so [a browser is not shown past gaps](bugs/hls-js-stops-at-a-gap-in-a-recording.md).
- A copy's name is in the query, since hls.js stops if a number's path changes when a gap is filled.

## Figures

These are from a machine with three times as much work as cores, and a warm page cache.

`go test ./internal/clients/record -bench Start` times a recorder that has read nothing, from the index to the first segments of two tracks. Each is the mean of five.

| Window | Folder | SeaweedFS on loopback |
|---|---|---|
| 1 minute | 20 ms | 42 ms |
| 2 hours | 107 ms | 315 ms |
| 24 hours | 647 ms | |

A request's memory grows with its playlist, and is freed with it. What stays is a cache of at most 2,048 listings.
A real process on ext4 that had just been mounted gave these in three runs, to a browser, with groups of 3 Mbit/s. It began with 25 MB.

| Window | First start | Later starts | Resident after 10, 20 and 30 starts |
|---|---|---|---|
| 1 minute | 23-76 ms | 7-15 ms | 27-29 MB |
| 2 hours | 177-289 ms | 45-50 ms | 33-35 MB |
| 24 hours | 1.3-1.7 s | 0.3 s | 72-80 MB |

`bench/record/run.sh` records 100 channels to a folder with `GOMAXPROCS=1`, over WebSocket without TLS. Ten have 12 Mbit/s and the rest 2.
In three runs of 316 to 320 Mbit/s it took 0.18 to 0.19 of a core and 232 to 281 MB, and every video playlist was whole. A later check gave 0.20 and 217 MB.

## Faults on real processes

Each of these ran once, and left no gap.

- Under that load, two recorders of one folder were killed in turn.
- A lone recorder's main source was killed, its relay was killed, its next relay was paused, and it was itself paused for 8 s.
- SeaweedFS was paused for 20 s.

A later check polled every playlist five times a second, and fetched each group as it was listed. At the end a new recorder had to list each with the same date, and serve the same bytes.
On a folder, most kills waited for a half-written file. The encoder was restarted halfway.

| Fault | Groups listed | Lost | Gaps, apart from the encoder's |
|---|---|---|---|
| A lone recorder of 8 channels, killed and restarted 45 times | 1,056 | 0 | None |
| Two of one folder on different relays, 23 kills in turn | 1,296 | 0 | None |
| The same on SeaweedFS, with 18 kills and a pause of 20 s | 1,312 | 0 | None |
| A tmpfs that was full for 20 s, and again while the recorder was killed and restarted | 196 | 0 | The two groups that were in memory at the kill |

For a power loss, it recorded to ext4 on a loop file with `commit=600`. It was paused at random, and a copy of that file was mounted, which lacks all that was not synced.
In 20 cuts no listed group was lost. A build that syncs nothing lost all 48 in two cuts.

A kill can leave an `.unfinished-` file, 8 in those 45. It stays until `--keep` removes its folder. A file in `runs` that is damaged later makes its whole run a gap.

`test/recorded/run.sh store` has one or two recorders on ext4, through kills, stops, pauses, power cuts, and a volume that is full, frozen or unmounted. Its first lone run [lacked 18 groups](bugs/restart-costs-a-lone-recorder-groups.md).
After that fix, seeds 1 and 3 to 7 had each of the 1,166 groups that a viewer got, once and dated to within 1 s, and no player's entry changed. It has no S3.

## `--keep`

It is off by default. A recording can't be had again, and no length suits both rewind and compliance. Without it a store that fills keeps what it has and stops taking more, which the metrics show.

## S3

minio-go was chosen over the AWS SDK, whose default chain asks a metadata address for credentials. Here keys and the endpoint are given, or it refuses to start.
The binary grew from about 41 to 47 MB.
