# A hedge goes first for a moment. The former route's copy is still whole sooner, and is delivered.
mesh:
  links:
    - {between: [r1, r0], rtt: 24ms}
    - {between: [r2, r0], rtt: 28ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], batch: 10}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r2], join: 1.199s}
faults:
  - {do: lag, sources: {name: main}, at: 11.848s, for: 29.074s, by: 774ms}
  - {do: slow, links: [[r2, r0]], at: 3.37s, rate: 37.862kbit}
