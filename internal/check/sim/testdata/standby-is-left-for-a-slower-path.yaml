# A path that lags must not be given up for one that carries 90%, before either has brought a group.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r0], rtt: 2ms}
    - {between: [r5, r2], rtt: 14ms}
    - {between: [r6, r3], rtt: 12ms}
    - {between: [r5, r6], rtt: 12ms}
channels:
  - path: news/one
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r1], skew: 448ms, batch: 10}
viewers:
  - {at: [r5], join: 2.204s}
faults:
  - {do: drop, sources: {name: main}, at: 12.074s, for: 8.745s}
  - {do: slow, links: [[r1, r0]], at: 12.232s, for: 17.473s, rate: 18.432kbit}
  - {do: slow, links: [[r1, r2]], at: 12.232s, for: 3.862s, by: 237ms}
