# Neither stall is part of the group's length, by which the next is seen to be late.
mesh:
  links:
    - {between: [r2, r0], cost: 5, rtt: 10ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r0], cost: 1, guessed: true, unstamped: true}
viewers:
  - {at: [r2], join: 297ms}
faults:
  - {do: lag, sources: {name: spare}, at: 2.065s, by: 919ms}
  - {do: drop, sources: {name: main}, at: 2.334s, for: 8.52s}
  - {do: lag, sources: {name: spare}, at: 4.025s, for: 6.914s, by: 799ms}
