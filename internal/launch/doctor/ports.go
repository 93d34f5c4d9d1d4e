package doctor

import (
	"fmt"
	"net"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/launch"
)

const dialTime = 5 * time.Second

func checkPorts(first int) Finding {
	const t = Topic("ports")
	offer, socket, err := launch.AgentSettings{Port: first}.Listen("localhost")
	if err != nil {
		return t.Fail(err, "choose another first port with --port")
	}
	defer socket.Close()
	conn, err := net.DialTimeout("tcp", net.JoinHostPort(offer.Host, strconv.Itoa(offer.Port)), dialTime)
	if err != nil {
		return t.Fail(fmt.Errorf("a connection to this machine failed: %w", err), "ask staff to allow TCP between a job's nodes, or choose an open --port")
	}
	conn.Close()
	return t.OK("TCP port %d is free and takes connections from this machine; `treecache run -- true` tries it between nodes", offer.Port)
}
