# A new path replaces a withdrawn one while the source lags. It takes over once it has the same frames, and is not asked afresh at each.
mesh:
  links:
    - {between: [r2, r1], rtt: 6ms}
    - {between: [r3, r2], rtt: 2ms}
    - {between: [r3, r7], rtt: 10ms}
    - {between: [r3, r1], rtt: 4ms}
    - {between: [r2, r0], rtt: 4ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r1], cost: 2, skew: 483ms}
viewers:
  - {at: [r7], join: 286ms}
  - {at: [r3], join: 9.065s, budget: 3.5s}
faults:
  - {do: isolate, relays: [r1, r0], at: 19.489s, for: 1.272s}
  - {do: lag, sources: {name: main}, at: 19.66s, for: 12.939s, by: 493ms}
