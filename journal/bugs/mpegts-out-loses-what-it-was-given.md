# MPEG-TS out takes every destination for a decoder that keeps up

The tests sent the programme to memory, and on real processes at a low rate. Four limits of the real destinations were missed. Each test is in `internal/clients/tsout`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An SRT receiver with a latency of 4 s lacked the programme's last 2.6 s. | libsrt drops what it holds when the connection closes. | Padding goes on for the receivers' latency. | `TestTheProgrammesEndWaitsForAnSRTReceiversLatency` |
| A burst of over 1,024 datagrams disconnected every SRT receiver. That is a hold-up of 0.2 s at 60 Mbit/s. | gosrt gives the same error for a full queue as for a closed connection. | A write waits for the queue unless the connection has closed. | `TestAnSRTReceiverOutlastsTheLongestBurst` |
| A file lost groups while its disk stalled. | Only 0.5 s was made up for, to spare a decoder's buffer. | A file makes up for 20 s. | `TestAFileLosesNothingWhileItsDiskStalls` |
| After a write was cut short, as by a full disk, all later packets were out of step. | A restart added to the torn packet. | It is filled up first. | `TestAFileThatWasCutShortIsAddedToInWholePackets` |
