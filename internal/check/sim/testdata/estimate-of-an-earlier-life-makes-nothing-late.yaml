# The first life left only a guess at a date, which must not count once the track is steady.
mesh:
  links:
    - {between: [r5, r3], rtt: 6ms}
    - {between: [r7, r3], cost: 100, rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r7], guessed: true, unstamped: true, batch: 10}
viewers:
  - {at: [r5], join: 1.492s}
faults:
  - {do: slow, sources: {name: main}, at: 1.698s, for: 843ms}
  - {do: power-off, relays: [r7], at: 2.541s, for: 742ms}
