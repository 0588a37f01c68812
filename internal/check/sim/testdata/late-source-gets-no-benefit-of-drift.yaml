# The allowance for uneven groups must not forgive a late source a little with each one.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 18ms}
    - {between: [r2, r1], rtt: 2ms}
    - {between: [r2, r3], cost: 2, rtt: 14ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r0], cost: 1, skew: 404ms, guessed: true, unstamped: true, jitter: 35ms}
      - {name: spare, at: [r3], guessed: true, jitter: 10ms}
viewers:
  - {at: [r3], join: 829ms}
faults:
  - {do: renumber, sources: {name: spare}, at: 27.511s, for: 25.621s, offset: 20000000}
  - {do: lag, sources: {name: main}, at: 27.679s, by: 2.235s}
