# A detour behind a slow link takes over. Its first report must not wait behind its cached frames, or it never looks slow.
mesh:
  links:
    - {between: [r1, r0]}
    - {between: [r3, r0], rtt: 10ms}
    - {between: [r4, r1], rtt: 6ms}
    - {between: [r5, r4], rtt: 12ms}
    - {between: [r5, r3], rtt: 4ms}
    - {between: [r3, r2]}
    - {between: [r5, r1], rtt: 12ms}
channels:
  - path: news/one
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r4], join: 2.183s}
faults:
  - {do: truncate, sources: {name: spare}, at: 33.804s}
  - {do: slow, links: [[r4, r1]], at: 39.911s, for: 3.05s, rate: 1.024kbit}
  - {do: slow, links: [[r3, r2]], at: 40.292s, for: 2.358s, rate: 1.024kbit}
  - {do: slow, links: [[r5, r1]], at: 14.092s, rate: 18.432kbit}
