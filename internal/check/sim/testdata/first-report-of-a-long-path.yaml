# A long path opens. Its first report tells of a whole group just before that comes, so nothing has been shed.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], rtt: 20ms, jitter: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], cost: 2, skew: 112ms, jitter: 35ms}
      - {name: spare, at: [r2], cost: 2, skew: 499ms}
viewers:
  - {at: [r2], join: 1.612s}
  - {at: [r1], join: 9.132s}
faults:
  - {do: slow, links: [[r1, r2]], at: 10.369s, for: 16.703s, by: 393ms}
  - {do: exit, sources: {name: spare}, at: 10.654s, for: 7.195s}
  - {do: isolate, relays: [r1], at: 10.654s, for: 2.617s}
