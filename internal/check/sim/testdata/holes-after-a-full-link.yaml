# A full link has shed different groups of each source. Those that are too late for players are not worth a change of source each.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms, jitter: 10ms}
    - {between: [r2, r0], rtt: 8ms, jitter: 10ms}
    - {between: [r3, r1], cost: 100, rtt: 14ms}
    - {between: [r4, r2], rtt: 12ms}
    - {between: [r5, r1], rtt: 6ms, jitter: 10ms}
    - {between: [r5, r3], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r3], skew: 114ms, jitter: 35ms}
viewers:
  - {at: [r0], join: 2.412s}
  - {at: [r2], join: 11.044s}
  - {at: [r4], join: 10.097s}
faults:
  - {do: isolate, relays: [r3], at: 10.097s, for: 8.335s}
  - {do: slow, links: [[r0, r2]], at: 19.038s, for: 5.875s, rate: 20.48kbit}
