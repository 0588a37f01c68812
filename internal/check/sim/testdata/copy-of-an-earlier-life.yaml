# A whole group that an earlier life left in the cache is no reason to wait for a source.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], free: true, rtt: 12ms}
    - {between: [r3, r2], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r0], cost: 2, skew: 104ms, guessed: true}
viewers:
  - {at: [r3], join: 989ms}
  - {at: [r1], join: 11.457s, budget: 10s}
faults:
  - {do: renumber, sources: {name: main}, at: 10.707s, offset: 10000000}
  - {do: stall, sources: {name: main, track: video}, at: 10.817s, then: jump}
