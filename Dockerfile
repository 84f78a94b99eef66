# docker build --build-arg VERSION=$(git describe --tags --always) --tag localhost/kshard:local .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X main.releaseVersion=$VERSION" -o kshard ./cmd/kshard

FROM scratch
COPY --from=build /source/kshard /usr/local/bin/kshard
ENTRYPOINT ["/usr/local/bin/kshard"]
