# A pause of the ingress stamps the last frame of a short group where the missing one belongs.
mesh:
  links:
    - {between: [r0, r4], rtt: 20ms}
    - {between: [r0, r3], rtt: 14ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r3], skew: 378ms, guessed: true, unstamped: true}
viewers:
  - {at: [r0], join: 2.913s}
faults:
  - {do: truncate, sources: {name: spare}, at: 12.212s, finish: true}
  - {do: pause, relays: [r3], at: 12.026s, for: 240ms}
