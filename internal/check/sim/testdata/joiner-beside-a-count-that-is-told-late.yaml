# The best source's count is held to be late, so a joiner goes by the other's.
mesh:
  links:
    - {between: [r2, r1], cost: 5, rtt: 4ms}
    - {between: [r3, r1], cost: 2, rtt: 4ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r1], join: 2.077s}
  - {at: [r2], join: 22.989s}
faults:
  - {do: renumber, sources: {name: spare}, at: 11.465s, for: 8.853s}
  - {do: renumber, sources: {name: main}, at: 17.536s, for: 18.06s}
  - {do: omit, sources: {name: main, track: video}, at: 11.965s, for: 8.158s}
