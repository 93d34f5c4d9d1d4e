package swarm

import (
	"bufio"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
)

// A source sends block numbers: alone to offer a block, and with delivery set before its
// bytes. The member that draws from it answers with the numbers of those that it wants.
const delivery = 1 << 31

const (
	// window is how many bytes a member may be owed by one source. A slow source
	// holds up no more than that.
	window = 2 * blockSize
	// leastCost is what a small block counts as, so that requests never fill a socket.
	leastCost = window / 64
	// choice is how many of the oldest offers a member picks the rarest from. If all took
	// the oldest, a weak uplink would have to send each of its own blocks to every one.
	choice = 32
)

func (b *block) cost() int64 { return max(b.size, leastCost) }

func writeNumber(w io.Writer, n uint32) error { return binary.Write(w, binary.LittleEndian, n) }

func readNumber(r io.Reader) (n uint32, err error) {
	err = binary.Read(r, binary.LittleEndian, &n)
	return n, err
}

// draw asks one source for what it offers and no other has been asked for.
func (c *Copy) draw(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	var (
		in, buffer = bufio.NewReader(conn), make([]byte, blockSize)
		offered    []uint32
		owed       int64
	)
	for unoffered := len(c.blocks); unoffered > 0 || owed > 0; {
		i, err := readNumber(in)
		if err != nil {
			return err
		}
		if i&delivery == 0 {
			c.blocks[i].offers.Add(1)
			offered, unoffered = append(offered, i), unoffered-1
		} else {
			b := c.blocks[i&^delivery]
			if _, err := io.ReadFull(in, buffer[:b.size]); err != nil {
				return err
			}
			if err := c.keep(i&^delivery, buffer[:b.size]); err != nil {
				return err
			}
			owed -= b.cost()
		}
		for ; len(offered) > 0 && owed < window; offered = offered[1:] {
			c.putRarestFirst(offered[:min(len(offered), choice)])
			if b := c.blocks[offered[0]]; !b.asked.Swap(true) {
				owed += b.cost()
				if err := writeNumber(conn, offered[0]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// putRarestFirst puts first one of the blocks that fewest sources have, or one that can be dropped.
func (c *Copy) putRarestFirst(offered []uint32) {
	rand.Shuffle(len(offered), func(i, j int) { offered[i], offered[j] = offered[j], offered[i] })
	for i := range offered {
		b := c.blocks[offered[i]]
		asked := b.asked.Load()
		if asked || b.offers.Load() < c.blocks[offered[0]].offers.Load() {
			offered[0], offered[i] = offered[i], offered[0]
		}
		if asked {
			return
		}
	}
}

func (c *Copy) accept(l net.Listener) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go c.serve(conn)
	}
}

// serve is the source's side of draw. Its peer reports any failure.
func (c *Copy) serve(conn net.Conn) {
	defer conn.Close()
	offers, wanted := make(chan uint32, len(c.blocks)), make(chan uint32, window/leastCost+1)
	c.mu.Lock()
	for _, i := range c.history {
		offers <- i
	}
	c.offers = append(c.offers, offers)
	c.mu.Unlock()
	go func() {
		defer close(wanted)
		for i, err := readNumber(conn); err == nil; i, err = readNumber(conn) {
			wanted <- i
		}
	}()
	for out := bufio.NewWriter(conn); out.Flush() == nil; {
		select {
		case i := <-offers:
			_ = writeNumber(out, i) // Flush has the error
			for range len(offers) {
				_ = writeNumber(out, <-offers)
			}
		case i, ok := <-wanted:
			if !ok || writeNumber(conn, i|delivery) != nil || c.send(conn, c.blocks[i]) != nil {
				return
			}
		}
	}
}
