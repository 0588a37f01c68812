# The stall is no part of the frames' pace, by which the group is dated. It would make the standby look 2.8 s late.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true, unstamped: true}
      - {name: spare, at: [b], cost: 1, skew: 479ms, guessed: true, unstamped: true}
viewers:
  - {at: [edge], join: 2.664s}
faults:
  - {do: lag, sources: {name: main}, at: 2.88s, for: 11.138s, by: 3.995s}
