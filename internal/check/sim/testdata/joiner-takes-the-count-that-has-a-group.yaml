# The best source is back too late for a joiner's first group, and the other is astray, but has one.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 6ms}
    - {between: [r2, r1], free: true}
    - {between: [r6, r0], rtt: 12ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r0], skew: 249ms, guessed: true}
viewers:
  - {at: [r0], join: 1.133s}
  - {at: [r6], join: 16.945s}
faults:
  - {do: renumber, sources: {name: spare}, at: 14.286s, for: 2.128s}
  - {do: renumber, sources: {name: main}, at: 13.989s, for: 22.235s, offset: 240000000}
