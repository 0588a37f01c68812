# Two senders with one name

## The problem

Two RTMP encoders were given one URL, and each connected again 2 s after it was cut off. The newest connection always won, so there were 14 cuts in 30 s, and a viewer had 5 to 9 of 15 groups. Two supervised publishers did the same.

The newest must still win in two cases: a sender that replaces its own dead connection, and an operator who starts a replacement.

## Options

| Option | Why not, or why |
|---|---|
| The first sender always keeps its name | A deliberate replacement is documented, and would wait. Not built. |
| Tell senders apart by a process id | An encoder that reconnects, or a publisher that is restarted, is a new process each time. The id only spares a publisher's own connections. |
| A replaced publisher waits, and does not exit | It would come back when its replacement finishes, and it does nothing for encoders. Not built. |
| One name for the whole mesh | Two senders at two relays cut nobody off, and may be a working pair. They get a warning. |
| **Notice that it repeats** | Chosen. |

## The design

`core/contest` has the rule, for relays, ingests and a publisher that listens for SRT. Once a holder that was on the air has been replaced, its name is contested. A newcomer is then refused if the holder brings media over 0.5 s after it came, and admitted when the holder has been silent for a second. A holder that has yet to start has 10 s.

At a relay the newcomer is on trial meanwhile, so its frames are held, and a sender that replaces its own dead connection loses no group. An ingest decides before it asks a relay, since another relay would accept the newcomer. It can't check a token by then, so only a sender with the holder's token, or that of the one it ousted, prolongs the contest.

## What failed on the way

- The first trial lost a group at each reconnection of a source with no catalog, as it waited a second for one. It now asks for a known track at once.
- The SRT listener first judged in its accepting loop. Callers repeat their handshake meanwhile, so refusals queued, 39 for 19 attempts, and nobody had taken over 17 s after the holder died. Each caller now has a goroutine.

## Results

On real processes, with ffmpeg. The second sender starts at 10.5 s, each is started again 1 s after it exits, and the holder is killed at 34 s. Each row is one run.

| Senders | Cuts | Longest time between groups: at the cut, and at the takeover |
|---|---|---|
| Two publishers, one relay | 1 | 3.6 s, 3.1 s |
| Those of c47ae07b | 1 | 3.4 s, 3.1 s |
| Two publishers that each list two relays | 1 | 3.4 s, 3.1 s |
| Two publishers at two relays | 0 | 2 s throughout |
| RTMP at two ingests | 1 | 3.5 s, 3.4 s |
| SRT at one ingest | 1 | 3.5 s, 4.5 s |
| SRT at a publisher that listens | 1 | 3.6 s, 4.5 s |

Stock sources ran only in virtual time, in `internal/core/shared_name_test.go`.

## Cost

A second deliberate replacement within 2 minutes waits until the holder stops. Senders that wait over 2 minutes between attempts still take turns, at that pace. An undeclared stock source that nobody watches sends nothing, so it keeps a contested name for only 10 s.

## The details at 85d7d45d

The manual gives only the outline of these.

**Two senders with one name**

A newer sender replaces an older one with its name at the same relay or ingest, and a replaced `hitless publish` exits. If the older was still sending, the newer keeps the name for as long as it sends. Further senders are refused, and the log says "two senders share this source's name". That lasts 2 minutes, or until 10 minutes after the last refusal. A refused publisher keeps asking, and takes over about a second after the other stops.

At different relays both stay on the air, and the first one's relay logs a warning.
