package main

import (
	"context"
	"errors"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const etcdLeaseSeconds = 3600

// startEtcd starts one member without fsync, which is faster than any safe configuration.
func startEtcd(ctx context.Context, s *system) (err error) {
	if s.version, err = s.runCommand("etcd", "--version"); err != nil {
		return err
	}
	clientAddress, _, clientErr := pickAddress()
	peerAddress, _, peerErr := pickAddress()
	if err := errors.Join(clientErr, peerErr); err != nil {
		return err
	}
	clientURL, peerURL := "http://"+clientAddress, "http://"+peerAddress
	s.connect = func(ctx context.Context, c *client) (connection, error) { return connectEtcd(ctx, c, clientURL) }
	return s.startServer(ctx, "ready to serve client requests", "etcd", "--data-dir=data", "--unsafe-no-fsync",
		"--quota-backend-bytes=8000000000", "--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL,
		"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster=default="+peerURL)
}

// etcdConnection multiplexes requests over the official client's gRPC connection.
// A lock is one transaction, and so is a release. A shared lock has its own key below the name.
type etcdConnection struct {
	*clientv3.Client
	client *client
	lease  clientv3.LeaseID
}

func connectEtcd(ctx context.Context, c *client, url string) (connection, error) {
	session, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Context: ctx, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	lease, err := session.Grant(ctx, etcdLeaseSeconds)
	if err != nil {
		return nil, errors.Join(err, session.Close())
	}
	return &etcdConnection{Client: session, client: c, lease: lease.ID}, nil
}

func (e *etcdConnection) send(r *request) error {
	key, token := e.client.getName(r).text, strconv.FormatUint(r.token, 36)
	condition := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	if r.isShared {
		key += "/" + token
	} else {
		condition = condition.WithPrefix()
	}
	action := clientv3.OpPut(key, token, clientv3.WithLease(e.lease))
	if r.isRelease {
		condition, action = clientv3.Compare(clientv3.Value(key), "=", token), clientv3.OpDelete(key)
	}
	go func() {
		response, err := e.Txn(e.Ctx()).If(condition).Then(action).Commit()
		e.client.complete(r, err == nil && response.Succeeded, err)
	}()
	return nil
}

// BeginBatch and EndBatch do nothing, because gRPC merges writes by itself.
func (e *etcdConnection) BeginBatch() {}

func (e *etcdConnection) EndBatch() {}
