# The best-ranked source counts differently and runs at half speed. The joiner must not wait for it.
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r0], cost: 5, rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], skew: 263ms, guessed: true}
      - {name: spare, at: [r0], guessed: true, batch: 2, jitter: 35ms}
viewers:
  - {at: [r1], join: 14.751s, leave: 44.694s, budget: 3.5s}
faults:
  - {do: slow, sources: {name: spare}, at: 12.298s, for: 16.158s, then: jump}
  - {do: renumber, sources: {name: spare}, at: 12.765s}
