# A group that has lost its last frame does not teach the ingress that groups vary by one.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r1], skew: 294ms, guessed: true}
viewers:
  - {at: [r2], join: 207ms}
faults:
  - {do: truncate, sources: {name: spare}, at: 6.221s, finish: true}
  - {do: slow, links: [[r0, r2]], at: 6.221s, rate: 2.56kbit}
  - {do: exit, sources: {name: spare}, at: 12.225s}
