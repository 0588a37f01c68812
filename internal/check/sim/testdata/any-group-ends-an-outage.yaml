# While viewers have nothing, a fresh group is not passed over to spare them a change of source.
mesh:
  links:
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r1]}
    - {between: [r4, r1], rtt: 2ms, jitter: 10ms}
channels:
  - path: news/one
    frames: 2
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r4], batch: 2}
viewers:
  - {at: [r3], join: 1.331s}
faults:
  - {do: slow, sources: {name: main}, at: 12.607s, for: 2.743s}
  - {do: slow, links: [[r1, r4]], at: 13.13s, for: 12.073s, by: 323ms}
  - {do: lag, sources: {name: main}, at: 14.922s, for: 16.134s, by: 3.118s}
  - {do: lag, sources: {name: spare}, at: 14.991s, for: 3.903s, then: jump, by: 10.902s}
