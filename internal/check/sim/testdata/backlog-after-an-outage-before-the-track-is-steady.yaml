# Viewers who come back are joiners: every group before the newest is taken to have the usual length.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 28ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r1], join: 2.467s}
faults:
  - {do: power-off, relays: [r0], at: 3.469s, for: 828ms}
  - {do: power-off, relays: [r0], at: 6.311s, for: 509ms}
  - {do: slow, sources: {name: spare}, at: 5.475s, for: 11.137s}
  - {do: power-off, relays: [r0], at: 8.237s, for: 7.577s}
