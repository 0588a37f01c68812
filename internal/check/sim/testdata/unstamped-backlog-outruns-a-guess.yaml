# The first group gives too short a period, so the backlog seems to leave the source late. Two groups on time undo that.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: spare, at: [r1], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [r1], join: 2.075s}
faults:
  - {do: pause, relays: [r1], at: 2.447s, for: 5.331s}
