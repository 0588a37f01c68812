# Only the count that is misaligned is steady. Judging it by the period that it gives the track made requests spin.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 8ms}
    - {between: [r2, r0], rtt: 4ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true, unstamped: true, batch: 5}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r0], join: 2.573s}
faults:
  - {do: renumber, sources: {name: main}, at: 14.008s}
  - {do: move, sources: {name: main}, at: 14.008s, to: r2}
  - {do: renumber, sources: {name: spare}, at: 17.515s, for: 8.565s}
