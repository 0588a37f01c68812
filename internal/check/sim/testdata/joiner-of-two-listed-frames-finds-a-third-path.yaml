about: The best path is cut and the next is slow as the first viewer joins. Only the line-up states the period.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r3, r2]}
    - {between: [r4, r1], rtt: 12ms}
    - {between: [r5, r2], rtt: 4ms}
    - {between: [r2, r4], cost: 5, rtt: 2ms}
    - {between: [r0, r4], cost: 100, rtt: 12ms}
    - {between: [r1, r3], cost: 100, rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    listed: true
    keyframe: 1
    sources:
      - {name: main, at: [r5], guessed: true}
viewers:
  - {at: [r0], join: 3.865s}
faults:
  - {do: slow, links: [[r0, r1]], at: 3.666s, rate: 1.024kbit}
  - {do: cut, links: [[r2, r0]], at: 3.125s, for: 5.343s}
