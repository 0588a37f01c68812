# A link that is not in use gains delay, and the path is cut 2 s later. The 3 s are the cut's.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 38ms}
    - {between: [r1, r2], rtt: 40ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], jitter: 35ms}
viewers:
  - {at: [r1], join: 2.592s}
faults:
  - {do: cut-one-way, links: [[r2, r1]], at: 12.102s, for: 1.182s}
  - {do: slow, links: [[r0, r1]], at: 6.444s, for: 19.857s, by: 237ms}
  - {do: slow, links: [[r1, r2]], at: 7.916s, for: 25.991s, by: 181ms}
  - {do: slow, links: [[r0, r2]], at: 10.143s, for: 23.845s, by: 268ms}
