FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
ARG VERSION
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN scripts/build "$TARGETARCH" "$VERSION" /hitless

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /hitless /hitless
USER 65532:65532
ENV HITLESS_CONFIG=/etc/hitless/mesh.yaml
EXPOSE 4443/tcp 4443/udp 8890/udp 1935/tcp
ENTRYPOINT ["/hitless"]
CMD ["relay"]
