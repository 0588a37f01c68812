# Another path to the source that cut the group short is no help. The standby needs a detour.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r0]}
    - {between: [r3, r1], cost: 2, rtt: 2ms}
    - {between: [r2, r1], cost: 100, rtt: 12ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r3], join: 2.716s}
  - {at: [r0], join: 11.965s}
faults:
  - {do: slow, links: [[r2, r0]], at: 12.013s, for: 24.678s, rate: 46.08kbit}
  - {do: slow, links: [[r3, r1]], at: 18.052s, rate: 2.56kbit}
  - {do: truncate, sources: {name: main}, at: 34.013s, finish: true}
  - {do: truncate, sources: {name: spare}, at: 20.022s}
