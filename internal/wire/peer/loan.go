package peer

// LoanRequest asks the receiver to set Bytes of its credit pool aside for the sender's messages. Zero returns the loan.
type LoanRequest struct {
	Bytes uint32
}

// Code implements Message.
func (m LoanRequest) Code(c *Coder) LoanRequest {
	c.begin(TypeLoanRequest)
	code32(c, &m.Bytes)
	return m
}

// Loan answers each LoanRequest, with at most the requested Bytes.
type Loan struct {
	Bytes uint32
}

// Code implements Message.
func (m Loan) Code(c *Coder) Loan {
	c.begin(TypeLoan)
	code32(c, &m.Bytes)
	return m
}
