# A group that was mostly backlog seems short by its own frames and by the next one's
# start. Those are one measure, not two that agree.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], free: true, rtt: 8ms}
    - {between: [r3, r2], rtt: 16ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true, unstamped: true, jitter: 35ms}
viewers:
  - {at: [r3], join: 563ms}
faults:
  - {do: move, sources: {name: main}, at: 10.388s, for: 27.627s, to: r0}
  - {do: pause, relays: [r0], at: 10.514s, for: 3.057s}
