# A source that restarts at half speed has not shown how early it is.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 8ms}
    - {between: [r2, r0], cost: 100, rtt: 12ms}
    - {between: [r5, r0], rtt: 8ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r1], guessed: true, batch: 5}
      - {name: spare, at: [r1], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [r5], join: 827ms}
  - {at: [r2], join: 38.081s}
faults:
  - {do: renumber, sources: {name: main}, at: 33.526s, for: 2.05s, offset: 85000000}
  - {do: slow, sources: {name: main}, at: 33.939s, for: 5.392s}
