# The edge pauses just before it would say ended, and the source is back when it wakes.
mesh:
  links:
    - {between: [r1, r0]}
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r7, r2], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    listed: true
    sources:
      - {name: main, at: [r7]}
viewers:
  - {at: [r0], join: 5.874s}
faults:
  - {do: exit, sources: {name: main}, at: 15.852s, for: 3.791s}
  - {do: pause, relays: [r0], at: 16.016s, for: 8.678s}
