# Three paths each stop before a group's last frame. The fourth is found once they have had time to bring it.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r2], rtt: 14ms}
    - {between: [r4, r3], rtt: 4ms}
    - {between: [r5, r3]}
    - {between: [r1, r2], rtt: 14ms}
    - {between: [r5, r0], rtt: 10ms}
channels:
  - path: news/one
    frames: 2
    sources:
      - {name: main, at: [r4], skew: 456ms}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r2], join: 11.581s}
faults:
  - {do: slow, sources: {name: spare}, at: 15.429s, for: 3.134s}
  - {do: slow, links: [[r0, r2]], at: 15.429s, rate: 1.024kbit}
  - {do: slow, links: [[r2, r3]], at: 17.424s, for: 1.12s, rate: 1.024kbit}
