# A report from long before the viewer came does not start the wait for unavailable.
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r3, r1], free: true, rtt: 24ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 20
    sources:
      - {name: main, at: [r1], guessed: true, batch: 2}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r1], join: 262ms}
  - {at: [r3], join: 30.098s}
faults:
  - {do: slow, sources: {name: main}, at: 6.228s, for: 23.69s}
