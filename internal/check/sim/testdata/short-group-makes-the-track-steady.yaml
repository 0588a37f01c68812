# The group that shows the track to be steady is itself short.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 10ms}
    - {between: [r2, r0], free: true, rtt: 8ms}
    - {between: [r3, r1], free: true, rtt: 8ms}
    - {between: [r5, r0], rtt: 4ms}
    - {between: [r6, r5], rtt: 2ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], skew: 109ms, guessed: true, unstamped: true}
      - {name: spare, at: [r6], guessed: true}
viewers:
  - {at: [r1], join: 1.569s}
  - {at: [r3], join: 5.473s}
faults:
  - {do: truncate, sources: {name: main}, at: 4.031s}
  - {do: truncate, sources: {name: main}, at: 7.954s, finish: true}
