# First runs of GStreamer, HE-AAC and the systemd units

An independent test ran these once, on real processes, with Debian 12's packages. None is in CI. ffmpeg 5.1 decoded what `hitless watch` and HLS gave.

| What was run | Result |
|---|---|
| GStreamer 1.22 on RTMP, for 30 s: `rtmpsink` and `rtmp2sink`, H.264 at 25 and 30 fps, AAC, and picture or sound alone | No gap, and no decoder's error |
| The same with B-frames and `voaacenc` | It plays, with uneven timestamps. `flvmux` writes those to a file too. |
| GStreamer on SRT, for 30 s: H.264 with and without B-frames, H.265, AAC, Opus, padding to a constant rate, and sound alone | No gap, and no decoder's error |
| A pair of GStreamer encoders, killed in turn | On RTMP they fail over. On SRT they [passed for one feed](bugs/gstreamer-encoders-pass-for-one-feed.md) if they started seconds apart. |
| Mono HE-AAC in ADTS and LATM on SRT, and with both kinds of header on RTMP | Its frames arrive unchanged, and decode at 48 kHz. A line-up [can refuse it](bugs/he-aac-in-adts-is-refused-by-the-line-up.md). |
| `systemd-analyze verify` on the three units | No complaint |
| Their `ExecStart` lines, from a shell, as `nobody`, with a read-only `/etc` and the packaged settings files pointed at a local relay | UDP, an `ENCODER` and SRT all play. A take is saved in `/var/lib/hitless`, SIGHUP reloads the relay, and each exits with 0 on SIGTERM. |

No HE-AAC encoder was found in Debian's main archive or in conda-forge. So a script added a flat SBR envelope to each frame of ffmpeg's AAC.

## Not run

- The units under systemd, since no service was to be started. `DynamicUser`, the system call filter, `KillMode` and restarts are therefore untried.
- A real encoder's HE-AAC, parametric stereo, and HE-AAC in a browser.
- The container, and OBS.
- Hardware encoders, real teletext, Apple's players and phones, none of which was at hand.
