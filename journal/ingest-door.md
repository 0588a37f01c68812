# Letting encoders in

## The problem

A source took four processes and a port of its own. ffmpeg listened for one connection, so a dead one locked its encoder out for 36 s, and a balancer's check
ended the receiver. A sender with any stream id went on air.

## Who judges a sender

| Option | Outcome |
|---|---|
| The ingest verifies tokens | It would need the token keys, the revocations and the line-up, and would be a second copy of the relay's rules. Not built. |
| The ingest dials a relay with the sender's token, and answers the sender when that has accepted | Chosen. The ingest holds no right of its own. |

The cost is a relay's handshake for each attempt, and a limit of 2.5 s on it, since libsrt's callers give up after 3. So a refused order is remembered for 5 s, which
absorbs an encoder that loops on a wrong token, and only new orders draw on their address's rate. A limit on failures alone would have let one wrong channel on
a machine of 200 lock the other 199 out.

## RTMP is our own code

gortmplib v1.0.1 overflows its stack on nested AMF0. v1.0.7 mends that, but needs versions of mediacommon and go-mp4 that could not be had, and `replace` lines
break `go install ...@version`. Its reader also holds the first 2.2 s back to learn the tracks, and takes a late track for an error. Receiving one stream needs
little of the protocol: `format/rtmp` is about 700 lines, fuzzed, and learns tracks from the media. It was tried with ffmpeg only, over RTMP and RTMPS; the
forms that OBS and other encoders use are tested from their descriptions.

SRT is gosrt. Its `MinVersion` cannot be lowered, so senders need SRT 1.4.1.

## A hang-up is not an end

SRT's shutdown and RTMP's FCUnpublish look like a clean finish, but ffmpeg sends both when its own input breaks, and encoders send them before they reconnect.
A false `ended` stops HLS players for good. I considered holding the source for some seconds in case the sender came back; that guesses, and turns a failover
that is immediate into a silent one. The sender states it instead, with `finish=1`.

## Not run

Docker and systemd were not available. `docker compose config` accepts the compose file, and nothing more is known of it.
