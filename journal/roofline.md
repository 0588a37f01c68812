# How near the relay is to its floor

## A full edge wakes fewer cores

An edge of six cores with 19,500 thin viewers woke a core for each acknowledgement, each few turns and each few frames.
These are µs for a viewer's group, side by side on an idle AMD EPYC machine. Each row includes those above.

| Change | Runs |
|---|---|
| As before | 97, 103, 94 |
| QUIC's sockets nap when they are busy together | 91, 89, 84 |
| A runner works alone on thin groups while it keeps up | 86, 86, 81 |
| A shard's goroutine is woken only for 16 messages of its own | 85, 84, 75 |
