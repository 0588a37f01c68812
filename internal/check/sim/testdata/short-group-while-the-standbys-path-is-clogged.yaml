# The standby's reports are stuck, which looks like a stall. A short group waits until another path has been tried.
mesh:
  links:
    - {between: [r1, r0]}
    - {between: [r3, r1], rtt: 14ms}
    - {between: [r4, r1], rtt: 2ms}
    - {between: [r4, r2], rtt: 12ms}
    - {between: [r2, r0], free: true, rtt: 16ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r4], guessed: true, unstamped: true}
viewers:
  - {at: [r0], join: 13.927s}
faults:
  - {do: slow, links: [[r4, r2]], at: 14.001s, rate: 2.56kbit}
  - {do: exit, sources: {name: main}, at: 30.013s, for: 3.643s}
