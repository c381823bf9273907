<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08">
  <FIToFIPmtCxlReq>
    <Assgnmt>
      <Id>ALPHA-0004</Id>
      <Assgnr><Agt><FinInstnId><BICFI>ALPHDEFF</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><BICFI>BETANL2A</BICFI></FinInstnId></Agt></Assgne>
      <CreDtTm>2027-01-08T09:30:00Z</CreDtTm>
    </Assgnmt>
    <Undrlyg>
      <TxInf>
        <CxlId>RECALL-0001</CxlId>
        <OrgnlUETR>7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11</OrgnlUETR>
        <CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn><AddtlInf>Sent twice</AddtlInf></CxlRsnInf>
      </TxInf>
    </Undrlyg>
  </FIToFIPmtCxlReq>
</Document>
