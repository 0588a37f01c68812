# The report that would make the track steady waits behind the group that is overdue.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 10ms}
    - {between: [r2, r1], cost: 100, rtt: 2ms}
    - {between: [r2, r0], free: true, rtt: 10ms}
    - {between: [r1, r3], cost: 5, rtt: 16ms}
    - {between: [r2, r3], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 2.55s}
faults:
  - {do: truncate, sources: {name: main}, at: 4.014s, finish: true}
  - {do: slow, links: [[r2, r3]], at: 5.032s, rate: 10.24kbit}
  - {do: slow, links: [[r2, r1]], at: 4.292s, rate: 18.432kbit}
