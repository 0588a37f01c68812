# The edge saw one group before it was paused, and the source has been slow since.
mesh:
  links:
    - {between: [r5, r1], rtt: 6ms}
    - {between: [r6, r5], rtt: 12ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: spare, at: [r1], skew: 206ms, guessed: true}
viewers:
  - {at: [r6], join: 2.057s}
faults:
  - {do: pause, relays: [r1], at: 2.916s, for: 3.006s}
  - {do: pause, relays: [r6], at: 4.04s, for: 9.36s}
  - {do: slow, sources: {name: spare}, at: 6.615s, for: 28.524s}
