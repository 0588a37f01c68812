# Both sources lose a group. The route that has the next one whole is not dropped for
# lacking it.
mesh:
  links:
    - {between: [r1, r0], rtt: 40ms}
    - {between: [r2, r0], free: true, rtt: 30ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r2], cost: 2, guessed: true, batch: 10, jitter: 10ms}
      - {name: spare, at: [r2], cost: 2, guessed: true, jitter: 35ms}
viewers:
  - {at: [r1], join: 2.975s}
faults:
  - {do: drop, sources: {name: spare}, at: 10.504s, for: 1.822s}
  - {do: truncate, sources: {name: main}, at: 10.888s}
  - {do: renumber, sources: {name: spare}, at: 10.888s, for: 1.525s, offset: 15000000}
