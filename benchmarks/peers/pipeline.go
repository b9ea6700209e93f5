package main

import (
	"bufio"
	"net"
	"sync"
)

const readBufferBytes = 64 << 10

// codec is the protocol of a server that answers in order.
type codec interface {
	appendRequest(buffer []byte, name *lockName, r *request) []byte
	// finishBatch appends what makes the server send the answers so far.
	finishBatch(buffer []byte) []byte
	// readMessage reads one message. isAnswer is false if it answers no request.
	readMessage(reader *bufio.Reader) (isAnswer, isAccepted bool, err error)
}

// pipeline is a connection that writes requests without waiting for answers.
// Like Loftlock's client, it has no goroutine per request, and writes the
// requests that follow from one read together.
type pipeline struct {
	client *client
	codec  codec
	// sockets has one element per shard. A name's hash selects it.
	sockets []net.Conn

	mutex      sync.Mutex // guards outputs and unanswered, and serializes writes
	outputs    [][]byte
	unanswered [][]*request
}

func startPipeline(c *client, protocol codec, sockets ...net.Conn) *pipeline {
	p := &pipeline{
		client: c, codec: protocol, sockets: sockets,
		outputs: make([][]byte, len(sockets)), unanswered: make([][]*request, len(sockets)),
	}
	for shard := range sockets {
		go func() { c.trial.fail(p.readAnswers(shard)) }()
	}
	return p
}

func (p *pipeline) send(r *request) error {
	name := p.client.getName(r)
	shard := name.hash >> 32 % uint64(len(p.sockets))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outputs[shard] = p.codec.appendRequest(p.outputs[shard], name, r)
	p.unanswered[shard] = append(p.unanswered[shard], r)
	return nil
}

// BeginBatch does nothing, because send only buffers.
func (p *pipeline) BeginBatch() {}

// EndBatch writes the buffered requests.
func (p *pipeline) EndBatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for shard, output := range p.outputs {
		if len(output) == 0 {
			continue
		}
		output = p.codec.finishBatch(output)
		if _, err := p.sockets[shard].Write(output); err != nil {
			p.client.trial.fail(err)
		}
		p.outputs[shard] = output[:0]
	}
}

// readAnswers returns the error that ends the shard's connection.
func (p *pipeline) readAnswers(shard int) error {
	reader := bufio.NewReaderSize(p.sockets[shard], readBufferBytes)
	for {
		isAnswer, isAccepted, err := p.codec.readMessage(reader)
		if err != nil {
			return err
		}
		if isAnswer {
			p.mutex.Lock()
			answered := p.unanswered[shard][0]
			p.unanswered[shard] = p.unanswered[shard][1:]
			p.mutex.Unlock()
			p.client.complete(answered, isAccepted, nil)
		}
		if reader.Buffered() == 0 {
			p.EndBatch()
		}
	}
}

func (p *pipeline) Close() error {
	for _, socket := range p.sockets {
		_ = socket.Close() // Every answer has been read.
	}
	return nil
}
