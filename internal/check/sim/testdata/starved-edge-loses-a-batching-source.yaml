# The edge is short of CPU when the relay of a source that sends whole groups goes silent. The edge's pauses must not earn that source another period.
mesh:
  links:
    - {between: [r1, r0], rtt: 38ms}
    - {between: [r2, r1], rtt: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 20
    sources:
      - {name: main, at: [r0], batch: 20}
      - {name: spare, at: [r2], batch: 20}
viewers:
  - {at: [r1], join: 140ms}
faults:
  - {do: pause, relays: [r2], at: 9.873s, for: 8.259s}
  - {do: starve, relays: [r1], at: 8.014s, for: 9.097s, speed: 13%}
