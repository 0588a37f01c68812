# Frames cross a link that is cut the other way until it closes. The edge is far off, and must ask for another path before then.
mesh:
  links:
    - {between: [r2, r1], rtt: 14ms, jitter: 10ms}
    - {between: [r3, r1], rtt: 10ms, jitter: 10ms}
    - {between: [r5, r1], rtt: 16ms}
    - {between: [r5, r2], rtt: 2ms, jitter: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: spare, at: [r5]}
viewers:
  - {at: [r3], join: 13.572s}
faults:
  - {do: slow, links: [[r3, r1]], at: 16.077s, for: 18.389s, by: 244ms}
  - {do: slow, links: [[r3, r1]], at: 16.08s, for: 22.801s, by: 395ms}
  - {do: cut-one-way, links: [[r1, r5]], at: 20.136s, for: 19.718s}
