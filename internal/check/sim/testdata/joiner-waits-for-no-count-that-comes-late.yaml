# The channel's own count is back too late for a joiner's first group, so it takes the stray one.
mesh:
  links:
    - {between: [r2, r0], rtt: 10ms}
    - {between: [r4, r0], cost: 2, rtt: 4ms}
    - {between: [r6, r4], free: true, rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r6], guessed: true}
      - {name: spare, at: [r2], skew: 322ms, guessed: true}
viewers:
  - {at: [r0], join: 2.631s}
  - {at: [r4], join: 24.89s}
faults:
  - {do: renumber, sources: {name: main}, at: 11.898s}
  - {do: renumber, sources: {name: spare}, at: 21.89s, for: 2.919s, offset: 305000000}
